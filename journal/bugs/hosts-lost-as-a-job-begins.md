# A new job that lost hosts as it began started afresh in silence, or went back

**Found by** seeds 5038586 and 5034396 of the store's simulator, at e9c3f474. They break P58. No file was removed.

| Cause | Fix | Test in `EarlyLoss` |
|---|---|---|
| "Nothing was saved" took the word of every member, but hosts that were cut off before they had reported were no longer members | They are awaited, as other lost hosts are. A job that then starts afresh says so. | `HostsThatAreCutOff...`, `AJobThatStartsAfresh...` |
| Lost hosts were awaited only if a receipt on another disk named them. An old checkpoint with no receipt was taken at once, for a later one that the job had already seen. | While they are awaited, nothing worse than what was seen is chosen | `AnOldCheckpoint...` |

The first fix at first held up the handing on of files too, so notices ran out. A model tester showed that with `notice-while-awaiting-a-lost-host-loses-the-checkpoint`, and `HostsWithNotice...` tests it.

A refusal after the wait was rejected: every first submission that lost a host in its first moment would end. The lost disks keep their files, and the job stops if they come back with further work.

**Cost.** A job with `--checkpoint-dir` that loses a host before all have reported their disks waits for it, for up to half of `HALYARD_STARTUP_TIMEOUT`.

**Not examined.** By a tester's reading, each further loss begins that wait again, and a spare that is lost while it searches its disk may still go unmentioned.
