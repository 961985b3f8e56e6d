# What still let one group's trouble reach the others

## The problem

After [the first fix](partial-partitions.md), the documents listed four ways in which Apart fell short, and writing their tests found a fifth.
They had three causes.

| Seen | Cause |
|---|---|
| A cut between two neighbours in the world's tree evicted one of them, though they were in different groups. | The detector's idea of who needs whom was too coarse. |
| A cut between two hosts could evict a rank that only observed the other host, in 2 simulated runs of 6. | The same: need was kept by host. |
| With ten ranks going silent a second apart, a replacement elsewhere was not in after 3 s, in 6 runs of 6. | The wait for fencing began again at each change of view. |
| With a group's two hosts cut from each other, finished groups waited in finalize, for over 150 s in one run. | The launcher's decision to stop replacing a rank had no deadline once a replacement had joined. |
| A launcher out of restarts ended the whole job unless one of its own ranks was in a smaller group. | That decision also used only what its own host knew. |

## Who needs whom

Need is now kept for each process. For the world's tree there were three options.

| | |
|---|---|
| Its connections are never needed unless they stall | On paper only. In a job of one group, a rank waiting in a barrier across a cut would be answered from the other end's first write, and not from the cut. |
| The whole job learns by gossip that it has smaller groups | On paper only. It would cover ranks that are in no group, but any update makes every later wait check the view. |
| **A process releases its partners in that tree when it makes its first smaller group** | Chosen. A later set-up call that names one of them makes it needed again. |

A release also ignores recent traffic. An allocation keeps a connection active for seconds, and a cut in that time would still have evicted.

It first waits until its messages to those partners have been acknowledged. An acknowledgement can be held back for 40 ms, and a cut in that time left a write stalled, which evicts whether the peer is released or not.
`faults.apart_across_the_world_tree` found that: it failed 11 of 60 runs on a loaded machine before the change, and none of 60 after.

## Waiting for everyone to fence

A joiner now remembers each process that it has seen in the bitmap of any view since its admission, since all those views have its predecessor's verdict.
The danger would be two joiners that each start without knowing of the other's predecessor. But both need a bit from some third process, whose views only
grow, so the one that got the later bit has held a view with both verdicts.

The wait for a process that was already silent stays, and is now listed as a limit. That process may be paused for 1.5 s with the predecessor's frames in
its socket, and would apply them on waking. Only a lease much shorter than the failure timeout could prevent that, and it would stall healthy jobs.

## A group that cannot recover

| | |
|---|---|
| Let each recovery time out after 60 s, and count a restart | This was the defect: up to 20 minutes with `--restarts 20`. |
| Evict again at once, and count a restart | On paper only. A cut of 10 s would use up three restarts, and with endless restarts the job would never end. |
| Wait 60 s once, and give the rank up | Built, as the fallback. Alone it answers late, and a host yields to a spare only at its second eviction. |
| **Evict again at once, count nothing, and give the rank up after 60 s of that** | Chosen. It is the rule for a replacement that cannot join, extended until its first recovery. |

With a start-up timeout of 12 s, `faults.group_stays_cut` runs for 17 s in all, both ways or one way. Before, the job had not ended 27 s after the first eviction.
With the default of 60 s, the job ended 68 s after the cut, having made 22 free attempts. Meanwhile another group lost a rank six times, and stepped again
within 0.32 s each time.
The fallback is still needed: only a process that has itself lost a machine's heartbeats knows that the cut is no slow first contact.

## Whose restarts

`--restarts K` was counted for each launcher, so a rank that kept crashing used up the restarts of every other group on its host.

| | |
|---|---|
| Count for each group | On paper only. A rank can be in several groups, and a launcher knows only that the job has some. |
| Always count for each rank | On paper only. It is simpler to state, but a job of one group has nobody to protect, and its bound on failed attempts would grow with the ranks on a host. |
| **Count for each rank once the job has a smaller group** | Chosen. The same fact already decides whether a rank is given up or the job ends. |

## Wrong guesses

- That remembering the lost machine where data peers are named was enough. The replacement had already become an observer, and got its grace there.
  The test of the deadline passed all the same, by the fallback, and only the test of a cut that heals noticed.
- That a rank whose replacements fail before `halyard_init` could be given up like any other. In a job of one group, that ended the survivors' waits before
  their own deadlines, and `CallingRecoverAgainDoesNotPutOffTheDeadline` failed.
- That the deadline should hold in a job of one group too. Nobody waits for that group, so it would only have ended jobs that their restarts could save.
