# A cut-off rank can act after the others take it to have stopped

**Open.** A second reader found it in the simulator, in 2 of about 12,000 seeds: `membership_sim splits 6136` and `10663`. Every host votes in both. They have 10% loss and a cut, and most ranks crash.
The judge says "acts though it is taken to have stopped". In the first, the rank puts itself out 2.1 s after the verdict on it.

The cause has not been found. Neither seed has two sides that go on. Fencing does not depend on this count, and nor do the launchers' leases.
`known_bug.acts_after_it_is_written_off` shows it.
