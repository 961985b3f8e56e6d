# One roll for agreement, majority and disputes

Older words here: a *watcher* is now an observer, the *watch* the failure detector, a *beat* a heartbeat, an *alarm* an alert, the *roll* the heartbeat vector,
a *dispute* a partial partition, a *claimant* a joiner, its *knock* a join request and its *sponsor* an introducer. To *press* or *nudge* is to probe, and *wary* is congested.

## The problem

A watcher that misses a peer must know three things before it speaks: that the other watchers miss it too, that it is not
itself the one cut off, and whether the peer is dead or only out of its reach. It has from 0.9 s to 2.3 s to find out, and may
use only edges that are already warm, because a first packet can be held for seconds.

## Options

The first four were rejected on paper.

| | Why not |
|---|---|
| Ask the peer's other watchers directly | They are on cold hosts. It says nothing of a majority. |
| Flood each suspicion, and count them | A tenth of 4,096 ranks makes 2,400 facts, and a deaf host's accusations would count. |
| A roll call: whoever is absent has failed | A process that pauses for 1.5 s misses the whole call. One watcher that had lost three beats before the pause then condemns it: one time in a thousand at 10% loss. |
| Gossip how long ago each rank was heard | An age grows younger by the delay at each retelling, for ever. |
| Gossip *when* each host was heard, on a clock that the job shares | Chosen. |

The shared clock costs eight bytes in each datagram: everyone moves up to the latest stamp. The roll is by host, because
nothing can split one. That makes it 1,000 bytes at full size, and gives a job on one host its majority with no special case.
Single ranks are listed only when their host is alive and they are not.

The majority is of the *living*, not of the job as it began, so that shots that end do not count against the rest. It
follows that a job can lose three hosts of eight, and later two of the five.

## Cost

Simulated, with 1% loss and up to 3 s to reach a new host. The fault is a silent cut of a tenth of the hosts. Rates are for each process.

| Ranks | Hosts | Hops | Datagrams/s | Bytes/s | In the fault: datagrams/s | Bytes/s | Slowest answer |
|---|---|---|---|---|---|---|---|
| 64 | 16 | 5 | 33 | 2,788 | 81 | 9,676 | 2.20 s |
| 256 | 64 | 6 | 37 | 3,112 | 89 | 14,518 | 2.25 s |
| 1,024 | 256 | 7 | 39 | 3,294 | 85 | 28,499 | 2.36 s |
| 4,096 | 1,000 | 7 | 37 | 3,087 | 115 | 93,868 | 2.37 s |

So watching costs the same at any size, but an alarm costs bytes in proportion to the hosts. Far past 1,000 hosts, the roll
would need summarizing.

## What the simulator found

- **A mute host was never told.** It hears everyone, so it suspects nothing, and its probes never arrive to be answered. Now
  its former watchers send it the verdict.
- **One paused rank took its host with it.** Ranks watched only the same place on other hosts, so a host that was fuller than its
  neighbours could have a single voice. Places now wrap round.
- **A deaf host won a dispute.** With ten hosts of forty deaf, a healthy one evicted itself. Counting disputes is only a
  guess; a host now also says when it hears no majority, and then it loses first.
- **A rival claimant condemned the whole job.** Its verdict was sent to the card in the view, which was the other claimant's.
  Hearing nobody on a single host, it found everyone silent. Replies now go to the sender's address, and the verdicts of a
  failed process are ignored.
- **Starved processes looked cut off.** With up to 500 ms to get a core and 10% loss, three seeds of 100,000 had an eviction. Time
  alone is not evidence: an eviction now also needs eight requests to have gone unanswered.
- **The launcher told the dead.** After many exits, a rank's first watchers were all gone. It now allows for the ranks that it
  knows have failed.

One scenario was wrong. When nine ranks of ten exit within a second, on a network that holds first packets for 4 s, every word
of one exit can be held, and the last rank rightly finds no majority. The scenario now allows that on such a network alone, and
only if the rank that it blames is dead. A second reader found that still too loose, and [tightened it](attacking-the-code.md).

## What the simulator missed

- **A host that was being cut off condemned a healthy one.** The audit had it stop hearing one host, and a second later cut it from all. At 2.3 s
  it still counted the majority that it had heard 1.3 s before, and took their lack of word for agreement. Its verdict never spread among the ranks, but after the
  heal the launchers killed the accused. Now the majority must have been heard half a second after the alarm. A shorter memory than 1.5 s would have done it too, but on a
  large network the roll is often older than that would allow. The slowest answers at 4,096 simulated ranks did not change. The window was 0.1 s wide in the simulator, and no scenario had staged the two cuts so.
- **The only witness of an exit could exit before it told anyone.** News that follows other news waits up to 20 ms for company, while the program is told at once. A launcher's test failed
  that way once, and not in 48 more tries; we found the cause by reading. Such news now goes at once.
- **A living host vouched for a rank that its neighbours had stopped hearing.** A watcher calls no rank silent if its host has been heard since, and nobody there has complained. But the
  patience that is owed to a new way kept a neighbour from complaining: of a rank that had started late or had only just been admitted, or when it was a newcomer itself. If the host then died
  before that neighbour's own verdict, the answer took up to 4.6 s. Of 4,000 random runs staged for the first two cases, 337 were late, and of 6,000 for the third, 9. Now a rank complains of a
  neighbour at home at once, also on the strength of its status page, and none was late in 4,000 and in 30,000.

## Can the simulator fail?

Each of these was taken out in turn, for 1,200 seeds.

| Without | Seeds that fail |
|---|---|
| a majority for a verdict | 148 |
| what others have heard of a single rank | 39 |
| a replacement's wait for everyone to fence | 32 |
| the count of disputes | 27 |

## Two pauses taken for one

The outside audit stopped a one-host job for 1.5 s, let it run for 0.107 s, and stopped it again. All eight ranks then said that they had paused too long. The watch slept in `ppoll`, which starts again after a
stop with the time that was left, so it never ran in between; on several hosts a peer's probe had always woken it. `poll` keeps its deadline, and now serves for all but the shortest sleeps.

## A host with two neighbours

One simulator seed in 100,000 failed, late in the work: two of ten hosts went deaf on a cold network, and a third, healthy one found no majority. By chance, all three shuffles had
put it between the same two hosts. At least ten other sizes gave some host only three. Fixed strides would give everyone six, but they make a large job wider. So we searched for shuffles that give at
least four at every size up to 1,024, and a test checks that. The runs on 1,000 machines had the older shuffles, which at that size gave every host five or six, and so had the first table above.


## A host whose watchers go deaf

Two of the next 100,000 seeds failed, 800073 and 856810, with the same cause. Up to a quarter of the hosts went deaf, and they included every watcher of one healthy host. It still heard them all, so it suspected
nobody and did not reach out to other hosts. But they had no word of the rest to pass on, so it found no majority and put itself out. The earlier seed was probably this too, and more neighbours only made it rarer.

| Reach out also | |
|---|---|
| Whenever an alarm has brought no majority for 0.3 s | A large job needs about that long at every alarm, and thousands of ranks would each open eight cold ways. |
| When most watchers are in dispute with this host | Chosen. A deaf watcher complains of every silence, and its complaints are heard. |

Our first guess was that its eight random hosts had all been among the cut. The odds were against that, and a trace showed that it had never tried any.

## An exit that outran its cause

Programs exit on their first error, and a survivor could hear of such an exit before the failure behind it. A launcher's notice of an exit named only that rank, and a lost datagram let a later part of the log arrive first.
Now the notice begins with the verdict that the rank had heard, and each datagram of the log begins with the sender's first verdict.

In 150 simulated jobs with 10% loss, 82 survivors blamed the wrong rank, 26 with the first change, and 25 with both. Those that were left came from the simulator, which delayed and lost datagrams inside a machine too.
Without that, none did in 5,000 jobs (`first_cause_test.cc`). A rank that exits on an unconfirmed verdict still has no cause to pass on.

## The protocol in version 0.2

It resembles SWIM and Rapid: each process monitors a few others, a suspicion is checked by indirect probes, and changes spread by gossip. Unlike SWIM it has a deadline, so a verdict needs a majority and is final.
An *observer* is a process that monitors another's heartbeats, and an *alert* is the time after any suspicion. The times are for the default failure timeout of 2 s.
Other entries have the rules for [confirming a verdict](late-answers.md#confirming-a-verdict), [partial partitions](partial-partitions.md#the-rules-in-version-02), [stalls and full links](full-link.md#stalls),
[starting](cold-start.md#the-rules-in-version-02) and [gossip](membership-datagrams.md#updates).

A process also monitors up to 16 other hosts that it exchanges data with, and probes them only when their data stops. For
any more, it relies on [stalls](full-link.md#stalls). Hosts named in a set-up call get a probe every 10 s, so that the network keeps its route to them.

## How a verdict comes about

| Since the last sign of life | What happens | Cause |
|---|---|---|
| at once | An observer on the same machine sees the exit through a `pidfd`, or the launcher announces it. | `EXITED` |
| 0.44 s | The observer asks for a reply with each heartbeat. | |
| 0.64 s | If the two exchange data, it probes the peer about 30 times a second, until 0.9 s. | |
| 0.9 s | It suspects the peer, and raises the alert. If the peer's host is alive, it asks the other observers about the rank. | |
| about 1.2 s | If others still hear the peer, and the two hosts exchange data, the observer probes it 400 times a second. | |
| 2 s | A process that wakes after this long excludes itself. | `PAUSED` |
| 2.3 s | If nobody has heard from the rank, or from its whole host, the observer gives a verdict. | `SILENT` |
| 2.4 s | If others hear it, and the probes have brought no reply, the observer evicts one of the two. | `UNREACHABLE` |
| 2.5 s | The same for a stall, in which data does not pass, whether or not the peer is still heard. With no majority, the process excludes itself. | `UNREACHABLE` |
| 2.5 s | A process that has not heard from a majority excludes itself. | `NO_MAJORITY` |
| 2.66 s | So does one that still has no verdict on the suspect, and has not heard most of its observers for 0.4 s. It has been cut off meanwhile, and the verdict will never reach it. It stays if those are all on one host, which may only have paused. | `NO_MAJORITY` |
| 2.7 s | So does one whose eviction of a remote peer the other hosts have not acknowledged in 0.3 s. Until they have, no program is told of that verdict; those that have heard of it and lack the acknowledgements too go with it. There is no such wait on a congested network. | `NO_MAJORITY` |
| 2.76 s | A process that still has no verdict [answers its callers without one](late-answers.md#confirming-a-verdict). | `UNCONFIRMED` |

An observer gives a verdict only while the hosts heard from in the last 1.5 s are [a majority](#one-side). For
silence, that majority must also have been heard 1.4 s or more into the silence, by when it would have answered an indirect probe.
If the suspect's own host has been heard since then, and reports none of its ranks missing, the verdict is left to that host.

A rank that stops together with all its observers is missed only when the rings have closed over them. Its new local observer
then reads when it last ran from its [status page](../docs/inspecting.md), and so need not wait another 2.3 s.

A process that hears no majority, and has lost most of its remote observers, starts to gossip with eight other ranks.

An excluded process tells its observers so for a second, and then sends nothing. Anything else from it is answered with its verdict.

## One side

Two sets of processes never both go on as the job, and no process acts after the others have stopped counting it. A verdict is one
observer's opinion, so it changes no count. A process leaves the count only when it is known to have *stopped*:
it has exited, it has said that it is out, or its lease has run out.

**The majority.** A host counts whole, so a job on one host always has one. A process has a majority if more count for it than against it, or if none counts against it.
In a job of over 127 hosts [only a sample counts](ten-thousand-hosts.md#the-ranks-detector-a-sample-of-voters), and no lease is proved to have run out.

| A process that | On a host that is heard | On one that is not |
|---|---|---|
| has no verdict | for | against |
| has a verdict and has not stopped | neither | against |
| has stopped | neither | neither |

An eviction can take the healthy end of a pair, just before a cut takes the other. So an evicted process names the other end's host as its *rival*. If the count is an exact tie, the side without the rival
wins. Only the lowest rank that is left out of the count is asked, and if a side knows of no rival of that one, it loses.

Programs often exit on hearing a verdict. So a process that exits keeps its vote against the hosts that it had not heard for 1.9 s, until those have stopped, on a side that still has a living voter. In return,
a process that has been out of touch for 1.8 s counts each exit against itself, until it has been back for 1.1 s or hears every host.

**The lease** lasts for 3 s from when a process was last *in touch* with a majority: by routes on which each hop had heard the other. Each datagram echoes the receiver's
latest stamp to show that, and during an alert the heartbeat vector has a second entry for each host. With no alert, being in touch with all its observers is enough, and a
process raises the alert when that is 1.5 s old. A process whose lease runs out excludes itself. The library's other threads do not wait for that: they apply no frame, and let no wait, test, direct access or quiet succeed,
once the lease has run out or the detector has not run for 2 s. Data shows being in touch too, unless it is read just after a pause. If the calendar or the job's clock jumps, as when the machine has slept,
they wait until a majority has been in touch again.

**The proof that a lease has run out** is that a majority has been in touch 3.1 s after anyone last heard the failed process, and after anyone last heard any host outside that majority,
which might have relayed for it. If the process's own host is still heard, a probe for it must have been out for 1.3 s by then. It takes 1.5 s more for a process whose observers were all cut off with it. The alert stays on until then. So the ranks of a lost host leave
the count about 3.3 s after the loss, or after the last of several losses that are under 3.1 s apart. An exit needs no such wait.

This assumes that clocks run at about the same rate, that [some clock](bugs/pause-that-stops-the-clock.md) counts a machine's pause, and that the processes of one machine can send each other datagrams.
