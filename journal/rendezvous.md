# The rendezvous: hubs that decide nothing

**The problem.** A thousand launchers must swap 4,096 cards with no remote shell, on a network where the first packet to a new peer can
take seconds. Afterwards no launcher may be special: host 0 can be lost and replaced, and its replacement must not start a second job.

Since this was written, the launchers have come to agree among themselves on who holds each index: see [spares](spares.md). The hubs still
decide nothing. A *card* is now called an endpoint, and *calling the roll* is waiting for every host to connect.

## Options

Only the last was built; the others were ruled out on paper.

- **A tree of launchers.** It spreads the 164 MB of tables (40 bytes, 4,096 ranks, 1,000 hosts), but each level is a first packet to a
  new peer. A star pays that once, all hosts together, and 164 MB is under 2 s at 100 MB/s. The hub paces itself to that rate, so as not
  to overflow the first queue on the way. The pacing is a precaution: loopback cannot show whether it is needed.
- **A leader, elected among the listed addresses.** It needs an election, and a story for two leaders.
- **Hubs that hold nothing of their own.** Every launcher says everything to every hub on the list, says it again after each redial, and
  acts on the first answer. Ids are hashes of the launchers' and the ranks' random tokens, so all hubs reach the same ones unprompted.
  A new hub learns that a job is running from the first survivor to call. A second job would need every host to be new.

## What followed from it

- **The roll is called before any rank starts.** So a missing host is named even for a program that never calls Halyard, a launcher knows
  whether its ranks are replacements before it spawns them, and hosts that start 30 s apart use none of the ranks' deadline.
- **A launcher that has finished waits for the rest.** Scripts run one job after another on one port. Without the wait, host 0's next
  launcher would meet host 1's last one, and be taken for a replacement. It also gives every host the same exit status.
- **A hub's word is no verdict.** A stopped launcher's ranks may be well. A lost host ends a job only before the ranks have joined, or
  when a rank agrees. A new launcher is offered the job only by a survivor that has heard a verdict on that host.
- **A launcher that may be the one cut off keeps its failure to itself.** Otherwise it would use up its restarts behind the cut and end
  the healthy job on healing. In its place each launcher keeps one deadline: no rank may be vacant for longer than the start-up timeout.
- **Silence is counted in ticks**, so a launcher that was stopped blames nobody when it wakes.

## Wrong guesses

- "Every launcher hears every verdict from its own ranks." Not if its only rank is the one that is paused: that launcher waited for ever.
  Found by reading, then shown by three tests. A few hosts now relay the verdict through the hub (about ten of a thousand, since all of
  them would be 400,000 messages when a tenth of the machines go), and a launcher also times its own stopped children, in case the hub has
  gone too.
- "Hosts may as well run different commands." On real machines, launchers that had been given different commands formed one job and
  said nothing. They now compare a digest, and `--mixed` opts out.
- "A launcher need only ping when the hub is silent." A hub that kept asking about a vacancy never heard back, and dropped that launcher
  after 30 s. It redialled at once, so only `ss` showed it. That was checked by hand, before and after; no test waits that long.
- "A launcher may go once each of its hubs says that the job is over." After a very short job, some hosts had gone without ever reaching
  the second hub, which waited 20 s for them. Now one hub's word is enough, if it has lost nobody.

## Measured

1,000 launchers and 4,096 ranks that only swap cards, in a random order, with a soft limit of 1,024 descriptors, on loopback and on 8 cores
of a busy machine: 5.3 s from the last launcher's start until all had exited. One run.

libFuzzer, on the parser and a hub behind it, found nothing in two runs of 10 minutes (759,080 and 303,791 inputs).
