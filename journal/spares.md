# Spares: who takes a lost host's index

## The problem

Membership answers in 3 s, and then the job stood still until a person started another launcher. A spare has to do that with nobody's
help, within 5 s of the loss. Three things make it hard.

- The host that is lost may be the one that served the only rendezvous.
- Two machines must never hold one index, even across a partition. But the hubs [decide nothing](rendezvous.md), and there may be several.
- The verdict takes 2.3 s, and joining, recovering and restoring take their share. That leaves about half a second to choose the spare.
  On a large network one new connection can take longer than that.

## Options

Only the last was built. The others were ruled out on paper.

| | Why not |
|---|---|
| Each hub picks a spare, as it used to pick a new launcher with the same `--host-index` | Two hubs pick two spares. |
| Let them race, and let membership choose | Membership admits one process for each *rank*. Two spares could each win some of a host's ranks, and both would keep trying for the rest. |
| Every launcher computes the same choice, by hashing | They would first have to agree on which spares are alive. |
| Raft among a committee of five launchers | Machines fail in racks. The committee's majority can be on the other side of a partition from the ranks' majority, and then nobody can act. |
| **Paxos among all the holders, one instance for each change** | Chosen. |

Since this was written, jobs of over 32 hosts have [a sample of voters](launchers-at-scale.md).

A holder has a vote for each of its ranks, so the launchers' majority is the ranks' majority. A lost host is removed from the placement
at once, spare or no spare, so the majority shrinks as membership's does. Each change is voted on by the holders of the version before it,
which is all that reconfiguration needs. Nothing is written to disk, because a launcher that starts again is a new voter.

The first phase does three jobs in one round trip. It is Paxos's prepare. It asks whether the accused launcher and the spares are alive.
And each answer lists the hosts that the sender's ranks have found dead, so that a host is removed only on a majority's word.

The price is five small messages for each host, through each hub, for each change. All hosts that are lost together go in one change.

### Backup hubs

Every launcher of a job with restarts listens on one more port, and the first two in a fixed order are called by everyone once the job has
started. So the loss of the rendezvous costs no new connection. They are called only after the table of endpoints has gone round, which
they would otherwise each send again: 300 MB on 1,000 hosts.

A launcher that is started later knows only the address on its command line. If that machine is gone, it cannot find the job, so the
coordinators then print their own hubs' addresses.

### One path for three things

A host that comes back, a manual replacement and `--spare` are all spares, of which the first two prefer one index. A drain is a loss that
the host reports itself, after a checkpoint. Guests going home are a drain of some ranks. So the planner is about 150 lines.

### How long survivors wait

They wait 10 s for a spare. That figure was not measured against others. Guests slow their hosts by a quarter or more, and handing them back
costs a checkpoint and a recovery, so a cut of a few seconds should not cause it.

### How long a machine that is cut off waits

It used to exit after the start-up timeout, so a cut of over a minute lost the machine for good. Waiting for ever would keep the remains of a dead job on hundreds of machines. So it waits for 15 minutes,
a figure that was not measured, and only while the job could be running without it. Our first version also waited when the job had been cut into equal halves, which the audit rightly expects to end.

## Wrong guesses

- **"A majority's promises, with no change to propose, confirm that a host still holds its index."** The simulator's seed 1413: a
  coordinator got a host's removal accepted by a few launchers, and they were all cut off. The host came back, was confirmed by a majority
  that had not heard of it, and ran for several seconds. Then the cut healed, and the next round had to finish the removal, as Paxos requires.
  Safe, but a healthy host lost its ranks. A confirmation now takes a version of its own, which voids anything accepted before it.
- **"An unfinished change can wait for the next round."** Seed 5935: it waited 17 s. A launcher that has accepted a change and seen no
  commit for 1.5 s now calls a coordinator. In the same seed, a launcher that had just been confirmed was removed for missing one survey
  by 150 ms. That short wait now applies only to a launcher that has not been heard from since its ranks went silent.
- **"A host that keeps being cut off should give way to a spare."** After two even splits of the network, every host did. No rank was left
  anywhere, and only the launchers that saw their ranks exit can bring such a job back, so it died. Now only an eviction for an
  unreachable peer counts, and a host gives way only if some other host still has a rank in the job.
- **"If a cut between two hosts lasts, the replacement will be evicted again at once."** It joins, and then waits in its set-up for a
  connection, for the whole start-up timeout. So a host whose ranks have all lost their work gives way at the first such eviction.
- **"A spare has no ranks, so it need not track who used to own which."** A campaign of 550 faults passed, but one recovery took 7.4 s, and
  its log had failures that no fault explained. A machine had got back an index that it once held, still listed itself as a former owner, and
  as coordinator had its own replacements evicted. In a test made to repeat that, the job hung. The campaign now fails on such lines.
- **"A coordinator knows who the former owners are."** One that had been stopped read its ranks' news of a replacement before the placement that gave
  the index back to a former owner, and had those living ranks evicted. It now has a new version confirmed first. That version condemns only the process that was
  known when it asked, since it can be stopped again before it reads the answer. Until then no test showed that a deposed launcher's processes are evicted at all.
- **"Every hub hears that every host is done."** Just after a partition had healed, a spare missed the end of the job, and exited with 1 a minute later. Its
  only hub need not have heard from every host when that hub's launcher, told by another hub, left. A launcher that leaves now passes the news on through its own hubs.
  The news that a job has *failed* is not passed on in this way.
- **One failure is unexplained.** The test in which six pauses give a coordinator its old index back once ended with another index, on a machine with seven
  runnable threads for each core, and kept no logs. It then passed 131 times out of 131 under such load, with and without the changes above. Stopping one more host for 3 s during
  the last pause gives the same ending every time, and rightly, since a spare prefers the index that it last held. The test now prints the job's output.
- **The first test of duelling coordinators proved little.** With 30% loss it made 31 changes in 60 seeds. It now makes about 1,700, and
  with the rule that an accepted change must be finished taken out, it finds two holders of one index at seed 13.

## Measured

**In the simulator,** 40 of 1,000 hosts are lost at once, the first coordinator among them, with 40 spares and delays of up to 20 ms. All ranks run
again after 2.98 s, of which the model gives 2.3 s to the verdict and 0.3 s to joining. It takes 12,578 messages. After the fixes above, 15,000 seeds of
random faults and 3,000 of duelling coordinators passed.

**In network namespaces,** at `c95e511`: five hosts of two ranks and four spares, on a machine whose 32 cores had a load average of 65 to 170. Eight runs of
`tests/spares/campaign.py --faults 70`, with seeds 31 to 38 and 1% loss in the last two, made 560 faults and no violation. The times run from the start of the
fault until every rank has saved two more checkpoints, which takes about 0.4 s of stepping. Each row is 40 faults.

| | Median | Worst |
|---|---|---|
| A host is switched off | 3.2 s | 4.4 s |
| Its launcher is killed | 3.2 | 3.8 |
| It is paused, and wakes after the takeover | 3.2 | 4.3 |
| A waiting spare is lost with it | 3.1 | 3.8 |
| Two hosts at once | 3.3 | 4.7 |
| A partition, with spares on both sides | 3.2 | 3.8 |
| The host wakes during the takeover; the test itself waits 3.1 to 4 s | 4.3 | 5.3 |
| The cut heals during the takeover; the test itself waits 3.2 to 4.2 s | 4.4 | 6.3 |
| The spare is lost during the takeover | 5.8 | 6.6 |
| No spare, so the survivors take the ranks | 13.2 | 13.7 |
| `halyard drain` | 0.9 | 2.4 |
| `SIGTERM`, to one host or two | 1.0 | 1.9 |
| All four spares are switched off, and then a host is drained | 2.5 | 4.4 |
| The same, then spares come, and a host is lost during the handover | 7.6 | 11.8 |

No drain computed a step twice.

**On sixteen machines** of two cores, at the same commit: 256 launchers of one small rank each, and 12 spares. Hosts were lost by `SIGSTOP`. One run.

| Seconds after the loss | Every rank has its error | The spares have their indices | Every rank has restored |
|---|---|---|---|
| Host 0, which served the only rendezvous | 2.40 | 2.59 | 2.97 |
| Then eleven hosts at once, the first coordinator among them | 2.41 | 2.55 to 2.87 | 3.31 |

The same with 1,000 launchers and 40 spares failed. The job started, and about 9 s later, with no fault, its ranks lost their majority. 256 had used 30% of the
processors, so saturation is the likely cause, but that was not shown. It has been [traced since](launchers-at-scale.md#the-two-warnings).

Splitting the launcher cost nothing that shows. Starting and ending 4,096 of `true` took 1.89, 1.20 and 1.24 s before, and 1.58, 1.25 and 1.32 s after, run alternately.
