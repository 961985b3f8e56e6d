# Reading the code as an attacker

## The problem

Each room had been tested by its author, against the faults that its author had thought of. So someone who wrote none of
it read the link, the agent, memory, recovery and membership, looking for an order of events that breaks a promise.

## What broke

Each test failed before its cure. Nothing was found in the link's ledger, its fences, the peeked header or the gates;
all five are in the agent, where it meets something else.

| What happened | Why | Cure | Test |
|---|---|---|---|
| A long get returned `HALYARD_OK` with nothing fetched, a quiet vouched for a lost put, and a wait on a list of ranks hung. | They asked whether the rank *is* failed. Their thread had slept while another recovered and forgave it. | They ask whether it has failed *since the call began*. | `Oversleep.*` |
| A failed atomic later wrote its result to the caller's stack. | A dial threw for want of descriptors, after the operation had been queued. | The next turn throws instead, which stops the agent and drops the queue. | `ACallThatRanOut…` |
| Writes did not land at a rank that sent, and waited with a tiny timeout, between spells of work. | Each wait renewed the lease, and gave up before it had looked at a socket. | A wait that is past its deadline looks once. | `BriefWaits…` |
| A put hung for ever on a network that drops only large packets. | Each new path's handshake, and each probe's echo, counted as a sign of life. | Signs of life excuse one fragment for the start-up timeout at most. | `Stall.OfLargePackets…` |
| A starved rank was evicted at a first contact. | Its machine's answers counted only on an open path. | They count on a call too. | `Stall.OfAFirstContact…` |

The last cure replaced a rule that read the machine's load, and excused a stall between two ranks of one host above 16
threads for each core. That rule had no test, was blind to `taskset`, and did nothing for other hosts. Nothing can cut
two ranks of one host apart, so they are now excused at any load.

We did not try to answer the loss of large packets in 3 s. For that long it looks just like a slow, lossy link, which must
not cost a rank.

## Losing every rank of several hosts

The audit killed them all, and no replacement was ever let in: each knew only the cards of the dead, and those of its own
host. Putting claimants' cards in every launcher's table would not do, since two that start at once are each handed the
table before the other's card has come. Only the lowest claimant has to be found, so only rank 0's card is passed round,
and a launcher hands it on as a knock, which can come at any time.

That passed with every rank killed at once, and still failed when they died a few milliseconds apart: 7 jobs of 24, with three
such storms in each. A claimant that had a dying sponsor just then ignored the knock. Once it kept it, 1 job of 72 failed,
because rank 0's own host had been left out. With both cured, 144 of 144 passed.

## A link that stood still

With a reset for every 500 frames, the audit saw links between healthy ranks stop for up to 24 s. A broken path's fragments
all went again at once, and a window of 4,096 meets another reset before its first frame is out 9,997 times in 10,000. We
could have made the impairment let earlier frames through, but that would have cured the test and not the link. Now the
link starts again with 32 fragments in flight, and adds one for each that is applied. `AFullWindowGetsThrough…` had not ended
after 15 s, and now takes 3.5 s.

## A wrong guess

The first test of brief waits passed without the cure. It allowed 300 steps for a signal to be seen, and on a busy machine
some step overran the lease and let the background thread in. It now times twenty signals, each from when it left.

## Tests that had been changed after they failed

- **`dwindle`** lets the last rank go out on a cold network. That is right: no word of the exits can reach it, and it must
  answer. But it could blame any dead rank, had 4 s more to do so, and nothing held it to the 3 s. Now it must within 3 s
  have heard of every exit, or be out and blame a rank on another host that it has not heard of.
- **`Unreplaced.NoReplacementComes`** has its survivors wait for each other. One survivor's exit rightly fails another's
  recovery, so the first form asked for more than is promised. The defect that it had exposed, a deadline that began anew
  with each call, was cured, and has its own test in which the survivors do exit.
- **The judge's 3 s from a rank's own cut** applies only to a rank that a later cut hits before its answer is due, and
  only if that cut is total and lasts more than 3 s. No design can do better without a majority, so it stands.
- **`RunningOutIsAnErrorThatSaysSo…`** had stopped expecting anything of the other ranks when the poor one dials. That hid
  the second defect above. It is as it first was.

## Left as it is

Members that give `halyard_group_create` different lists hang. A rank that waits in one group while its partner first makes
another, with the same tag, looks exactly the same, and is correct.

## A second reading: the annex, the cheaper gate, the depot and the failed quiet

These were written for speed, and then read by someone else. Each test failed before its cure.

| What happened | Why | Cure | Test |
|---|---|---|---|
| A signal sent to a child just after `fork` changed its *parent's* variables. | The handler ran before the child's copy was in place. | Signals are blocked across the fork. | `SharedData.IsNotWrittenByTheSignalHandler…` |
| A stopped writer woke, and wrote into the variables of a rank whose `halyard_finalize` had failed. | The heap goes with the library and the annex does not, and nobody had closed the gates. | A finalize that fails shuts everyone out. | `SharedData.TakesNoStoresOnce…` |
| `halyard_init` crashed on a guard page among the variables, and shared a read-only one. It crashed too when called on a static stack. | It took every page for a plain one. | Such a program gets no annex. | `SharedData.IsNotMadeOf…` |
| An affinity that was set while a rank moved home was undone. | The old one was put back without a look. | It is put back only if nobody has changed it. | None: the move has [since been removed](waiting-modes.md) |

The first two forms of the finalize test passed without the cure. In one the writer was awake, and heard at once that the owner had
left. In the other, finalize did not fail until the writer had been silent for 2 s, and killed.

**Tried in vain.**
- One OpenSHMEM program that forks from three threads while puts land, calls `vfork`, `system` and `popen`, and initializes again after
  finalizing: with and without PIE, RELRO, lazy binding and address randomization, and with three linkers. Its core dump has the variables.
- The audit's OpenSHMEM client now has data in static variables under a signal in the heap, and fences between the two kinds, with every
  third PE's variables private. It saw nothing wrong in one run each with a kill, a stop and a cut.
- By reading only: the gate and the wake-up on Arm's memory model; the fences round streamed stores; a depot block that is written again,
  which only a duplicate can still be carrying, and the ledger turns that away; the outbox's pause; a failed quiet that keeps a buffer.

**Seen by reading, and left.**
- A page that is made unreadable *after* the move crashes the next `fork`, and a fork on a static stack would share that stack. The
  [documents](../docs/openshmem.md) say to switch the annex off.
- The annex keeps the segment's file alive, so heap blocks that were not freed hold their memory after `halyard_finalize`.
- Linux cannot swap an affinity atomically, so a change within microseconds of either step of a move can still be lost. And since 6.2 it
  remembers the mask that was put back, so that thread would not spread into a cpuset that grows later.
- A `sendfile` that falls short takes away any `SIGPIPE` that is pending, even one that the program had blocked and meant to collect.

**The tests that had been changed.** The gate's model has finer steps and one more mutant; the fork test, the simulator's pipe and the fault
scenarios only gained checks. The judge excuses a ghost's put that began up to 0.5 s after its stop was sent, which is right, since that
process stays stopped for over 3 s. The stall tests are skipped where the kernel refuses their filter. `SlowPeer` had come to *wait* for a
signal that a quiet had already vouched for, which was weaker; it looks first again.

## A third reading: disowned replies, pings, set-up that goes ahead, and staged puts

Again each test failed before its cure.

| What happened | Why | Cure | Test |
|---|---|---|---|
| A long or strided blocking get from a living rank failed, because another thread's quiet had. | It lent its buffer as an `_nbi` get does, and ended with a quiet. | It lends nothing, and waits only for its replies or its target's failure. | `SlowPeer.AnswersABlockingGet…` |
| The same get used up the news that an earlier `_nbi` reply was lost, so the next quiet would have vouched for an empty buffer. | The same | The same | `SlowPeer.OwesAReplyWhoseLoss…` |
| A new thread's first quiet failed, for a reply that a thread which had ended was owed. | Lenders were named by `pthread_self`, which is reused. | They are numbered. | `SlowPeer.OwesAReplyToAThread…` |
| A one-way cut of data was answered after 4.6 s. | The deaf end began to send 2 s into it, and that counted as an answer. | Once 25 laden pings have all failed to connect, only a ping counts, unless the link is full. It now takes 2.5 to 2.6 s, whenever that end begins. | `Stall.OfOneDirection…` |

The last cure could cost a healthy rank behind a full link. It cost none in 130 s with 24 ranks, nor in three runs with 64, of 165 s in all.
The first form of its test was healed by the deaf end, which dialled a new path that had no filter.

**Tried in vain.**
- Two ranks swapped 9 MB of lent puts through the depot 40 times, with drops, duplicates and resets. One forked and was made to wait for the
  other, a third was killed with blocks in hand, and 31 quiets failed, after each of which the source was spoilt. Six runs, two of them unimpaired, had no wrong byte and no write after a signal.
- Pings might fill the accept queue of a starved rank, which would then look cut off. With 40 senders on open paths, it was empty at each look for 35 s.
- By reading only: two failed quiets that copy one buffer at once; reusing a destroyed context's stream; a member that gives up on a group as the
  rest finish its first round; a pulse that is taken across a pause of the whole machine.

**Seen by reading, and left.**
- Each attempt to make a group that times out abandons its block of the arena, up to a few MiB of addresses and no memory. The 4 GiB last for about a day of attempts.
  Since mended: a block whose address no partner was told is given back.
- A recovery does not clear the news of a lost reply, so a thread that first quiets after it is sent round once more. That is [on purpose](failed-quiet.md#options).
- While the sender takes its link to be full, data from the deaf end of a one-way cut still puts the answer off.

**The tests that had been changed.**

| Test | As strict? |
|---|---|
| `SlowPeer.IsAwaitedByAFailedQuiet…` | Replaced rightly, since it demanded the late answer. The new one has 12 MiB of replies for 8 bytes, and checks that none is written. |
| `FullLink.IsNoFailureThoughTwoRanks…` | **No.** It could not keep its cut of 5 s, which must be answered. But it also let the data flow, and so passed with no pressing at all. It now stops the data, and a second test adds a total cut of 1.5 s. Both fail without pressing. |
| The two that stall everything | Their stalls now pass pings, as they must, and both fail without pressing. The pings are the simulator's own, so only `calm` and `saturated.py` test the agent's. |
| `FullLink.DoesNotDelayTheAnswerForACut` | It allows 3 s for 12, but had lost the cut that comes just as the link fills. It has both now. |
| `Stall.OfLargePacketsAlone…` | It allows 3 s for 13, but had been the only test of the start-up timeout as a last resort. `Stall.OfAPeerThatStaysStarved…` is that now. |
| `saturated.py`, `calm`, the link's simulator, the audit's judge | Yes. The first runs for 130 s and not 40. The judge's new excuses apply only to its new faults. |

With half of the simulator's puts staged, 59 of 400 seeds still notice when a failed quiet does not copy the window's fragments; 60 did before.

## A fourth reading: what lies round the protocols

It covered the depot, streamed copies, the failed quiet, set-up, recovery, the annex, the gate, the sleepers, the ledger, the parsers and
the OpenSHMEM layer. Each test failed before its cure, and no cure touches a put.

| What happened | Why | Cure | Test |
|---|---|---|---|
| `shmem_test_some` reported a word that was half written, in 10 runs of 10. | The `_some` calls asked the library about one word, and read the rest themselves, while the kernel was copying a long put in. | What they find is confirmed by the library. | `test_some_sees_no_half_word…` |
| In a program that had forked, a signal did not land, and after 60 s a healthy rank was evicted. | A path was closed to make room, but the child kept its socket open. The peer's frames were delivered there, and never read. | A path is shut down before it is closed. | `APathThatMakesWay…` |
| Each restart cost its host another heap: 2 GiB of 2 GiB, three times running. | Neighbours unmapped the dead heap but not its gates, and a file keeps all its pages while one is mapped. | They swap the gates for a private copy. | `WriterGuard.OfAFailedOwner…` |
| Making a group took 60 s to fail after a member had died. | It was still connecting to another, slow member, and that wait heeded only the ranks that it dialled. | It heeds the whole meeting. Halo objects and recovery connect by the same call, and have no test of their own. | `SlowPeer.ThatHasYetToBeReached…` |

Freeing 2 GiB took the kernel 0.47 s, so on the watch's thread a large heap would have silenced the survivor. It has a thread of its own.
Punching out the pages would have been simpler, but their owner may be only paused, or have a child that is still reading them.

The first test is also the only one in which the library's own guard against half words meets the real kernel. It held in 30 runs.

**Held, by reading only.** No test was written for these, since no order of events was found that might break them.
- A depot block that is reused while a duplicate is half read, or is retired with its link; a halo's outbox that is sent again after its step.
- Streamed stores against a fence before them, a signal after them, and the gate.
- A quiet that fails while another thread's reply is queued, half read, or just complete; a source that two links copy by turns.
- A meeting's tag across failures, superseded rounds and mismatches; a group that opens at some members only.
- A selective acknowledgement of a parked fragment; a verdict and an admission that come in one datagram; the frame, datagram and PMI parsers.

**Seen by reading, and left.**
- A fenced writer that wakes can still mark a sleeper's bed, which is outside the gate. To strand that sleeper it must then die within a few instructions.
- A child that is forked in the middle of a handshake keeps that socket, which matters only if the call is then dropped.
- A process that is out tells its launcher before its callers, and waits up to 1 s for a launcher that is stopped and whose socket is full.

### An echo taken for the first failure

That reading also left a flaky test. With 1% of datagrams dropped and two loaded cores, 15 of 2,250 survivors named a rank that had exited on hearing of the real failure. The witness's one
datagram was lost, or still held by the impairment, and its exit was seen first. The first news after a quiet second now goes at once and three times, and nothing stays held when the program
is told: 0 of 2,250. At first that was done by releasing the held datagrams early, so an impairment did not slow a verdict at all. Now the program's news waits for them instead.
Reading a dead neighbour's status page for its verdicts would make the order certain on one host, but each page would have to be found and mapped beforehand, and it would do nothing between hosts.

## A fifth reading: checkpoints, drains and the placement

It covered all of `src/checkpoint`, recovery, the placement's Paxos, takeovers, drains and the hub. Each test failed before its cure.

| What happened | Why | Cure | Test |
|---|---|---|---|
| With two loops in turn on one group, a replacement wrote the second loop's result as the first's. | It starts from the top, and the two objects had the same options and layout. | Members compare how many loops of that description they have finished. | `test_a_replacement_in_an_earlier_loop…` |
| A loop ended with `HALYARD_OK` at ranks that had never run its body. | A replacement finalized during its set-up, and a loop began with no work left, which is true only of a replacement. | An original process begins with work left. | `test_nor_if_a_replacement_gives_up…` |
| One host of five got notice, and two more did during its save. Every checkpoint was lost. | The late ones reported that they were ready, though that save kept shards on them. | They wait for a save of their own. | `test_hosts_that_get_notice_during…` |
| Three hosts were ready to leave when a rank crashed. Every checkpoint was lost when they left. | The rebuild put shards back on them, and a report of readiness is never withdrawn. | The rebuild avoids them too. | `test_a_restore_during_a_drain…` |
| A drain of one host of three, and one crash, lost more than two crashes would. | With shards only on the two that stayed, the leaver's state had one copy. | The usual placement is kept where it survives more. | `ShardMap.ADrainSurvivesEveryLoss…` |
| Members that saved different steps lost the checkpoint before as well. | The mixture was complete everywhere, so a restore chose it and dropped the older one. | A member that sees the mismatch marks its part incomplete. | `MembersThatSaveDifferentStepsKeep…` |

The two tests of drains stop the launchers for a few seconds, which stands for a long save or for a wait for another group.

**Late notices** had been answered on purpose, lest two groups each wait for a different host. That cannot happen. A group reads the requests only after a
collective call that follows the first of them, so every group that stands still has seen the earliest among its members. We first meant a late member to break the group
and so force a new save. Thinking that through showed the fourth defect, which it would have made common.

**Two loops in turn** are now refused after a failure even if the replacement rightly skips the first, unless their descriptions differ. The library cannot tell the two
programs apart, and a refusal is better than a wrong result.

**A replacement took another's early `halyard_finalize` for the end of the work,** and its loop ended with `HALYARD_OK`. We first planned a third kind of refusal, for a member that has
finished no loop. That would still have deceived a replacement if the member gave up between two loops (`test_nor_if_that_member_has_finished…`). So a refusal now names the latest loop
that its author finished, and a loop ends well only on its own name. Programs that recover by hand see no change. The price is `HALYARD_MISMATCH` for complete work if the only
refusal to have arrived is from a replacement that skipped the loop. A replacement that hears only that the whole job has left still ends well, since its predecessor had finalized.

**Two objects with one directory, the default name and equal layouts read each other's files.** They saved 100 and 101, and the next job restored 101 into both. The second is now refused
when it is made (`test_two_objects_cannot_share…`). Numbering the default names would have accepted such programs, but a replacement that skips a finished object would count differently.

**Confirmed, and left.** A group of two had lost its host, and ran as guests on two others with a checkpoint that survived one host. A spare came, both went home at once, and the checkpoint
was lost. One host's members could wait for the next drain, as late notices do. But a rank cannot tell going home from a notice, and SIGTERM to every launcher would then end the job late.
It is among the [known defects](../docs/known-issues.md).

**Held, by reading only.**
- Choosing the oldest proposal, when a restore is itself interrupted at any collective call; a save's thread that outlives its session; changes sent against a base.
- The file's parser, and a dead incarnation that renames or removes files late.
- Paxos across a change of voters, with promises from holders that do not vote, and with stale offers from spares.
- The launchers' encoding, the delta code and the hub's indexing by host.

**Seen by reading, and not tested.**
- A restore does not fall back from a complete but unreported checkpoint to the one before. That matters only if a drain's save has a lower level, and more than that is lost before its vote ends.
- A drain that is called off after its group has saved leaves the group standing still. We found no way to call one off but the end of the job or of the host.
