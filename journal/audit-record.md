# The audit, run by run

This is the full record, with the commits and the runs that went wrong. [docs/promises.md](../docs/promises.md) has the summary.

[tests/audit](../tests/audit) attacks Halyard from outside. All but the developers' `paused.py` and `overload.py` was written from the headers and these documents, with no sight of the
library or of [`halyard check`](../tests/README.md). Its clients record what they send and what they get back, and a judge reads only the records.

**At 646d0bd it saw 31 million puts and 973 faults, no wrong byte, and no violation.** Each of its 30 parts was run once: 26 on one machine, and
4 [on sixteen](#on-sixteen-machines). The slowest answer took 2.91 s of the 3 s allowed. Six aimed runs, all of 12 to 40 hosts, passed too, with 17 million puts and 96 faults more.
**The 21 aimed runs of 64f3c86 were not repeated** (11 million puts, 392 faults, all passed), and their rows name that commit. The library has since had one change, for a host whose watchers all go deaf.

| Audit | Parts | Puts | Faults | Slowest answer | Outcome |
|---|---|--:|--:|--:|---|
| **646d0bd**, the rest of this page unless it says otherwise | all 30 | 31.1 million | 973 | 2.91 s | Passed |
| 64f3c86 | all 30 | 33.0 million | 973 | 2.84 s | Passed, but missed that a healthy host [could put itself out](#runs-that-failed) if all its watchers went deaf |
| 9df24b6 | all 30 | 45.1 million | 973 | 2.73 s | Passed |
| d119bba | all 30 | 27.4 million | 973 | 2.997 s | Passed |
| 94b99e8 | the 26 on one machine | 26.3 million | 839 | 2.85 s | Passed, but missed that two short pauses could still be taken for a long one |
| 337f265 | all 30 | 37.4 million | 973 | 2.71 s | [Three parts failed](#runs-that-failed): those pauses, the slow quiet, and the replacement after an abort |

## The runs

They ran on 5 January 2027, with seeds from 2100. Most puts are small, some are 1 MiB, and a few ranks
get most of them. With *large puts*, each has 32 to 256 KiB, most are non-blocking, and every step also swaps strips of that size.
The *rare calls* are the calls that a halo exchange seldom makes. Hosts are namespaces on one machine, and eight runs went at once, each on three cores.
Packets between those hosts hold 1,500 bytes.

| Ranks, hosts | What | Network | Puts | Faults | Slowest answer |
|---|---|---|--:|--:|--:|
| 12, 6 | heap | 0.2% of packets lost | 5,923,661 | 104 | 2.60 s |
| 12, 6 | registered memory; one group | the same | 1,966,438 | 104 | 2.63 s |
| 12, 6 | static variables, and forks | the same | 2,794,936 | 52 | 2.62 s |
| 12, 6 | rare calls | the same | 823,000 | 52 | 2.68 s |
| 16, 16 | registered | the same | 2,303,912 | 52 | 2.59 s |
| 12, 6 | 18 jobs that lose ranks during set-up | the same | 365,701 | 18 | 2.49 s |
| 12, 6 | OpenSHMEM that recovers | the same | 77,146 | 32 | 2.64 s |
| 12, 6 | 12 such jobs that lose ranks during set-up | the same | 6,912 | 12 | 2.50 s |
| 12, 6 | heap | 1% lost; TCP within a host too | 2,429,830 | 52 | 2.61 s |
| 12, 6 | heap | 0.2% lost, and `HALYARD_IMPAIR`: drops, copies, jitter, resets | 1,285,378 | 52 | 2.61 s |
| 12, 6 | registered | the same | 1,382,220 | 52 | 2.69 s |
| 12, 6 | rare calls | the same | 517,301 | 52 | 2.71 s |
| 8, 1 | heap; kills and pauses only | none | 1,633,629 | 32 | 2.19 s |
| 8, 1 | rare calls; kills and pauses only | none | 697,652 | 32 | 2.32 s |
| 12, 6 | registered; only cuts in stages | sound | 371,613 | 12 | 2.60 s |
| 12, 3 | large puts | 0.2% lost | 162,375 | 11 | 2.55 s |
| 30, 5 | large puts | TCP only; 1% lost, within a host too | 928,521 | 52 | 2.91 s |
| 48, 3 | large puts | the same | 314,607 | 7 | 2.89 s |
| 24, 1 | large puts | TCP only; 0.5% lost, and impaired | 215,000 | 20 | 2.41 s |
| 12, 6 | heap | one link is full | 254,966 | 26 | 2.57 s |
| 16, 8 | large puts | the same, and 0.2% lost | 192,280 | 13 | 2.60 s |
| All | | | 24,647,078 | 839 | 2.91 s |

The faults were kills, pauses on both sides of 2 s, cuts (one way, of a pair, of TCP alone, in stages), resets, and second faults
during a recovery; [faults.py](../tests/audit/faults.py) has them all. A fault that is dealt to each host apart counts once for each.

### On sixteen machines

The machines are virtual, have two cores each, and four of them are overloaded. Their packets held 60,000 bytes, so a put of about
60 to 117 KiB could go [as two halves](one-sequence.md#the-protocol-in-version-02), and every run made puts of that size. These runs are in no row of the promises.

**At 646d0bd,** with seeds from 2200, each was run once, and all passed.

| Ranks, hosts | What | Network | Puts | Sends in salvos | Faults | Slowest answer |
|---|---|---|--:|--:|--:|--:|
| 48, 16 | heap | 0.5% lost; one host loses 2%, and delays, reorders and copies; another loses 10% for 15 s | 3,530,797 | 146,952 | 62 | 2.63 s |
| 48, 16 | registered; one group; rare calls | the same | 1,472,400 | 57,294 | 63 | 2.58 s |
| 96, 16 | large puts | TCP only; the same, without the 10% | 805,958 | 71,835 | 9 | 2.90 s |
| 48, 16 | heap | one link is capped at 30 Mbit/s for 70 s | 600,167 | 25,013 | 0 | |
| All four | | | 6,409,322 | 301,094 | 134 | 2.90 s |

Two cuts took 7 hosts of the 16. Machines lost power 5 times, twice at the only rendezvous, whose machine was also destroyed and replaced; the new one lost no packets in that run.
The slowest quiet to fail took 0.32 s, and the slowest recovery 4.0 s. Behind the full link nobody was evicted, but a put to a living rank took 60 s, and the capped host's group
finished its first phase only once the cap was lifted.

**At 64f3c86,** on another sixteen, with seeds from 2000, each was run once, and all passed. The aimed run was not repeated.

| Ranks, hosts | What | Network | Puts | Sends in salvos | Faults | Slowest answer |
|---|---|---|--:|--:|--:|--:|
| 48, 16 | heap | 0.5% lost; one host loses 2%, and delays, reorders and copies; another loses 10% for 15 s | 4,870,043 | 203,060 | 62 | 2.47 s |
| 48, 16 | registered; one group; rare calls | the same | 1,903,664 | 73,506 | 63 | 2.60 s |
| 96, 16 | large puts | TCP only; the same, without the 10% | 1,175,002 | 104,722 | 9 | 2.49 s |
| 48, 16 | heap | one link is capped at 30 Mbit/s for 70 s | 745,994 | 31,510 | 0 | |
| All four | | | 8,694,703 | 412,798 | 134 | 2.60 s |
| 48, 16 | *Aimed.* Registered; one group; mostly halo steps | as the first, without the 10% | 983,007 | 504,110 | 9 | 2.39 s |

Two cuts took 7 hosts of the 16. Machines lost power 6 times, twice at the only rendezvous, whose machine was also destroyed and replaced; the new one lost no packets in that run.
In every run with faults, most of the salvos' sends came after a recovery. The slowest quiet to fail took 0.23 s, and the slowest recovery 3.2 s.
Behind the full link nobody was evicted, but a put to a living rank took 39 s, and the capped host's group finished its first phase only once the cap was lifted.

## The promises

Unless it says otherwise, a row saw all the puts and faults on one machine. *MembershipFaults* runs are in no total. The exact words are in [semantics.md](../docs/semantics.md) and [failure.md](../docs/failure.md).

| Promise | How it was attacked | Seen | Worst | Commit |
|---|---|---|---|---|
| **Arrival** | Blocking, non-blocking and strided puts, and sums of up to 31. The bytes are read from the end as each signal is seen. | 22.0 million checks | none wrong | 646d0bd |
| A buffer may be reused when its put or its quiet returns | Sources are spoilt just then, even by a process that is out. | every run; 1.8 million puts and 103 faults in those with large puts | none wrong | 646d0bd |
| **Once** | A buffer that was read and wiped must stay blank. Signals and atomics add to one word, empty puts are counted, and all draw tickets from one word. | 23.3 million checks | none wrong | 646d0bd |
| **Scope** | After a quiet, a third rank gets the bytes, and only it tells the target. | 1.8 million checks | none wrong | 646d0bd |
| **Fence** | A decoy, the data and a flag, with fences between them. Fenced sets must never go back. | 9.7 million checks | none wrong | 646d0bd |
| **Release** | A store is made before a bare signal, and fetched by whoever saw that. | 710,000 checks | none wrong | 646d0bd |
| **Progress** | A rank makes no call on any thread until a put, a quiet, a get and a signal have gone through. | 16,422 checks | 0.23 s | 646d0bd |
| **Answer** | Timed from the start of the fault, at every member of a group that it hit. | 3,418 answers | 2.87 s | 646d0bd |
| It reaches a rank that is itself cut off | The same | 577 answers | 2.90 s | 646d0bd |
| It reaches every thread | Three more threads wait: on the group, on a group within it, and on a list of ranks. They stay there during recoveries, half of which are made on a new thread. | 5,470 answers | 2.91 s | 646d0bd |
| It comes behind a full link | One link is capped at 30 Mbit/s. Ranks behind it and beside it are killed, stopped and cut off. Two hosts are cut from each other across it: wholly, for TCP alone, or one way. | 39 faults, 18 of them such cuts | 2.60 s, and no false verdict | 646d0bd |
| And with 64 ranks, or just as it fills | *Aimed.* The same faults. Three runs have 64 ranks on 8 hosts and 7 cores, and the link loses up to 63%. In 39 faults the cap is under 2 s old. | 65 faults, 2.5 million puts | 2.75 s, and no false verdict. A rank that was held up in calls to the living heard at its next call, up to 8.6 s after the fault | 64f3c86 |
| It comes when a stopped rank's host then fails | *Aimed.* Within 2.2 s the host is cut off, loses another, or has its other ranks pause. | 40 double faults, 1.5 million puts | 2.84 s (9df24b6: 2.925 s in 144) | 64f3c86 |
| It comes under a long `HALYARD_IMPAIR` delay | *Aimed.* 20 ms; its cost was not measured. | 6 faults, 73,835 puts | 2.47 s | 64f3c86 |
| A busy rank cannot miss a failure | It computes for 4.5 s while another is killed and replaced, or is held up in calls to a slow living rank. | 104 answers | its next call, 2 ms | 646d0bd |
| A failure is sticky | Nine kinds of call are tried on the failed rank. | 132,669 calls | all failed | 646d0bd |
| A busy rank, or one that stops for 1.5 s, has not failed | Each failure must be explained by a fault. Pauses come singly, in threes and in relay. | 113 short pauses, 53 spells of computing | none false (64f3c86: nor in 10 idle jobs with two pauses 0.05 s apart) | 646d0bd |
| Nor has one behind a full link | The same cap with no fault, for 130 s | 1 run | nobody evicted | 646d0bd |
| Nor has a whole machine that pauses there, in a wary job | *Aimed.* It is unplugged and its processes stop for 1.5 s; its kernel's timers run on. | 35 pauses, 21 of them of the capped host; 168,838 puts | none false; a put to a living rank took 100 s | 64f3c86 |
| Nor in the first 2 s of a full link | *Aimed.* The same pause, with a new cap each time; 22 of them with 64 ranks. | 28 pauses, 14 of them of the capped host; 1.4 million puts | none false (789f325, before giving way: 1 of 10, or 1 of 2 of the capped host) | 64f3c86 |
| A host that is cut off takes no healthy rank with it | It misses one other host for a second, and is then cut off wholly. | 24 such cuts | none false | 646d0bd |
| Nor does one that is deaf or mute | Only what it receives is dropped, or only what it sends. | 26 such cuts | none false | 646d0bd |
| A host whose [watchers](../src/membership/observer_graph.h) all go deaf has not failed | *Aimed.* The hosts that get its regular datagrams hear nothing for 4 s, all at once. The jobs have 16, 24 and 40 hosts, in groups of 3 or 4; the last loses 1%. The script is not in the repository. | 30 such cuts, 9.2 million puts | none false (64f3c86, on the 24 hosts: 4 of 10); told in 2.55 s | 646d0bd |
| Partial cuts and double faults are answered where not all hosts watch each other | *Aimed.* On 16 hosts: deaf and mute ones, cuts of a pair, splits, and cuts and muteness in stages. On 12: a stopped rank whose host then fails. | 66 faults, 7.5 million puts | 2.69 s, and no false verdict | 646d0bd |
| A verdict that never spread is [void](../docs/launcher-rules.md#what-restarts-a-job) | *Aimed.* A host misses another, goes mute, and is healed. | 10 such cuts, 1.2 million puts | none false (d119bba: 2 of 14) | 64f3c86 |
| **Fencing** | A thread writes whatever its calls return. What a failed process wrote to must not change from the error until the recovery, and it must not carry on. | 1,082 failed processes, 8,389 checks | nothing landed | 646d0bd |
| In flight at a failure: no signal without its data | Each member's last put is examined: a failed one's at the error, and all after the recovery. | not counted | none wrong | 646d0bd |
| A quiet or barrier that fails does not wait for the living | It has puts and gets to every member, of which one may be stopped or behind a full link. | 3,518 calls | 0.26 s (64f3c86: 0.54 s in an aimed run); the judge allows 0.6 s | 646d0bd |
| It never touches its buffers again, and leaves another thread's blocking gets whole | The buffers are spoilt at once, half are made unreadable, and all are compared after the recovery. | 3,577 sets of buffers; 3,481 replies had not come | none touched, none cut short | 646d0bd |
| Recovery completes the survivors' writes, those that a failed quiet left too | A decoy, a fence and a put that adds to a signal are left to that quiet. Nothing but the recovery completes a further put. | 48,299 such sets | none missing, out of order or twice | 646d0bd |
| A recovery with no failure rolls its group back | One member enters it unasked. The rest must leave their waits, and nobody may fail. | 17 such recoveries | none false | 646d0bd |
| Other groups carry on | They must not be told, and must finish work during the outage. | 160 outages | none stopped | 646d0bd |
| Replacements come in, even for host 0 or for every rank | Every rank must work again, and every launcher exit with 0. A stopped host wakes after its replacement has joined. | 444 recoveries | 4.6 s after the fault's end; not timed behind a full link | 646d0bd |
| With `set_up_despite_failure`, a failure in set-up can be recovered from | One or two ranks are killed or stopped, or a host is cut off, at each call of the set-up in turn. | 18 jobs, 4 of them cut; 142 answers | all recovered; told in 2.49 s | 646d0bd |
| The halo object | Uneven, empty and self edges. Strips are read again just before the next start, by members that are slow. | 6.2 million checks; 1.1 million sends went in salvos | none wrong | 646d0bd |
| Its strips are as safe in salvos | *Aimed.* Mostly halo steps, with six neighbours and strips of 1 byte to just over 256 KiB. One start in four is made by a thread that then ends. Every kind of fault, 1% loss, impairment and a full link. | 829,657 sends in salvos, 101 faults | none wrong; told in 2.63 s | 64f3c86 |
| It does without io_uring | *Aimed.* `HALYARD_IO_URING=off`, in a sandbox that kills whoever calls it; and the default, in sandboxes that refuse its set-up or its sends. | 1.5 million puts, 64 faults, no salvo | none wrong; told in 2.60 s | 64f3c86 |
| Collectives agree, to the bit | Broadcasts, gathers, and sums of integers and of doubles | 208,000 checks | none wrong | 646d0bd |
| Members that disagree get an error, and can then agree | One of 12 gives another tag, order, list, parent, size, call or edge, or comes late, or just as the others give up. The timeout is 4 s. | 156 calls | each had its status, within 0.5 s of any timeout | 646d0bd |
| A job that cannot go on ends with an error | An even split, a kill with no restarts, and a host lost for good | 3 faults | told in 2.55 s | 646d0bd |
| OpenSHMEM prints one line and exits with 1 | A program with locks, signals and awaited plain puts has a PE killed, stopped or cut off. | 40,320 puts, 12 faults, 136 exits | 2.49 s | 646d0bd |
| Static variables keep every promise, Fencing too | One whole run puts to `variables` of `halyard_init_options`. The OpenSHMEM program also fences between them and the heap, and every third PE keeps its own out of shared memory. | 2.8 million puts, 52 faults | none wrong | 646d0bd |
| A child of `fork` gets its own copy, and a process that is out keeps its own | The child must see no later write, from its parent or a peer, and wipes its copy. | 537 forks, 13 by a process that was out | none wrong | 646d0bd |
| Non-blocking and strided gets fetch the right bytes | Rare calls. Six gets of up to 5 MiB are under way at once, between margins. Their destinations are wiped after the quiet, and must stay blank. | 64,564 checks | none wrong | 646d0bd |
| Every atomic, in both widths, is applied once and whole | Rare calls. Fenced chains, blocking and not, are compared with a model. All members then work on the same words, with signals too. | 176,733 checks | none wrong | 646d0bd |
| Arrival, for puts of over 1 MiB | Rare calls. Up to 12 MiB under one signal, examined after a recovery too. | 523 checks | none wrong | 646d0bd |
| A new block is zero and aligned, and a free completes writes | Rare calls. A block is allocated, written and freed in each phase, and freed alone after a failure. | 26,540 checks | none wrong | 646d0bd |
| A wait times out, and never early | Rare calls, and scripted cases with each kind of wait, from 1 µs to 3.5 s. A signal or a failure must end a long one. | 5,308 waits; 3 scripted cases | none early; in the scripted cases, none 0.5 s late | 646d0bd |
| After a failed quiet, `halyard_quiet_ranks` waits for the living; a context that is destroyed leaves its puts to the recovery | Rare calls, with fetching `_nbi` atomics left too. In scripted cases, up to 80 MiB are left to a stopped rank. | 3,713 awaited, 190 contexts; 4 scripted cases | none missing | 646d0bd |
| `shmemx_recover` brings back locks and teams | The OpenSHMEM program, with `SHMEMX_FAILURE_RETURNS`, under the same judge | 77,146 puts, 32 faults, 20 recoveries | none wrong; told in 2.64 s | 646d0bd |
| `SHMEMX_FAILURE_CARRIES_ON` | The same, hit at each call of its set-up | 12 jobs, 121 answers | all recovered; told in 2.50 s | 646d0bd |

### In scripted cases

A [scripted case](../tests/audit/scripted) is a job of up to eight ranks that make scripted calls, with no other load and no loss, on one machine. Its
faults come at chosen calls. At 646d0bd, all 151 passed. The exact words are in [failure.md](../docs/failure.md), [cluster.md](../docs/cluster.md) and [security.md](../docs/security.md).

| Promise | How it was attacked | Scripted cases | Faults | Slowest answer |
|---|---|--:|--:|--:|
| `halyard_finalize` waits for every rank, for replacements and for unharmed groups, and then a second job can start | Ranks are killed, stopped and cut off before it, in it and at its last moment, with and without restarts. A replacement never joins, or lacks a block. | 48 | 48 | 2.60 s |
| A rank that exits early has failed, even with the status 0 | The others are in `halyard_init`, a wait, a barrier, a set-up call or `halyard_finalize`. | 23 | 23 | 0.11 s |
| A cut during set-up is answered on both sides | The side that is cut off may finish its call, and must then fail the next. A cut before `halyard_init` must be outlived if it heals, and end by the deadline if not. | 7 | 7 | 2.61 s |
| `halyard_connect` has the start-up deadline, and a verdict interrupts it | TCP does not pass at a first contact. A plain one must keep to the 3 s, unless `HALYARD_FIRST_CONTACT_TIMEOUT` is set. | 6 | 8 | 2.57 s |
| `halyard_halo_quiet` waits for the strips | The neighbour is stopped, and then woken or killed. | 2 | 3 | under 0.01 s |
| The times scale with `HALYARD_FAILURE_TIMEOUT`; when it is `off`, only exits count | Pauses and cuts at 1 s, 6 s, 60 s and `off`, of a whole host for 35 s too. A bad setting is refused. | 16 | 24 | within 1.5 times the setting |
| The launcher's status, its grace and its last line; no rank outlives it | Each row of [the table](../docs/cluster.md#how-a-job-ends), on one host and on three. A host is missing or differs, or restarts run out. | 21 | 19 | 2.29 s |
| `halyard_abort` ends the job with its status in 1 s, and nobody is replaced | One rank is stopped, and one makes no call. | 8 | 8 | |
| Strangers are kept out; loopback only; the secret is in no packet and on no command line | Noise, replayed and altered handshakes and datagrams, 3,000 silent calls, and launchers with the wrong secret. A heap has no name. | 12 | 85 | 2.12 s |
| The library handles no signal, exports only its C names, and sleeps in a long wait | Seen from outside the process | 1 | 0 | |

## Runs that failed

None showed a wrong byte. [The journal](outside-audit.md) tells each story but the first.

| At | What | What became of it |
|---|---|---|
| 64f3c86 | **Healthy ranks put themselves out** when all their host's watchers went deaf, in 4 of 10 such cuts. The audit aimed at this only after the fix, and made this run as a control. | Mended in 646d0bd. The same attack, with the same seed, then cost no healthy rank. |
| 337f265, 94b99e8 | **All 8 ranks of a one-host job put themselves out** after two pauses of 1.5 s, although they had run for 0.107 s between them. At 94b99e8 only aimed jobs showed it. | Mended in 1485a9f. Twenty such jobs then all passed, where ten of twenty had failed. |
| 337f265 | **Two quiets took 0.62 and 0.68 s to fail,** and ended 3.3 and 3.4 s after the fault. Their machine had six ranks and two spinning processes on two cores. | Worked on in 37d0028 and a75b34c. At 9df24b6, that run's slowest of 304 took 0.36 s. That does not prove a cure: it is one run, with larger packets, and d119bba passed with 0.41 s before that work. |
| 337f265 | **Two replacements were started after an abort,** on a host that heard first of the caller's exit. The job still ended in time, with the right status. | Mended in e16744f, but for [a launcher that hears late](../docs/launcher-rules.md#what-restarts-a-job). 88 scripted cases passed, but the race was rare. |
| d23730e | **A rank that fell silent inside `halyard_finalize` was replaced after the others had left.** Its launcher alone exited with 1. | Mended in 2968391. A failure [in the last moments](../docs/api.md#which-calls-fail) can still do that. |
| fc68a5f, d23730e | **A rank that exited with 0 before `halyard_init` held the others there for 60 s,** on one host, and the launcher blamed another. | Mended in 586aa4a |
| 5615670, b428393 | **A healthy rank was killed** on the word of a host that had missed it for a second and was then cut off. | Mended in 9453457 |
| 5615670 | **One answer took 3.02 s,** with 16 ranks on each core. | Not mended: it is now [a limit](../docs/semantics.md#conditions). With new seeds the same run took 2.93, 2.92, 2.71, 2.69, 2.997, 2.66, 2.84 and 2.89 s. |
| a1b3041 | **Healthy ranks were evicted** behind a full link with no fault: four in 70 s on sixteen machines, and 9 in 40 s on one. | [Mended](full-link.md); see the rows above |
| a1b3041 | **A quiet took 10.1 s to report a failure** behind that link. With 3% loss as well, some threads were told 39 s late. | Mended; see the rows above. The run with 3% loss has not been repeated. |
| d23730e, 5615670, 18c0423, f8b0571 | The audit was at fault: a scripted case demanded too much, 24 ranks on each core were too slow for the driver, two audits shared folders, and a rank that gave no answer was very probably in an unrecorded passive spell. | The slow run was not repeated. The rest were corrected. |

## Not tested

Not by this audit, that is. Other suites cover many of these.

- **Calls:** `halyard_grid_propose`, `halyard_allreduce_with`, minima, `halyard_test_any` and `_all`, waits on words that are signed or under 64 bits,
  groups, halo objects and `halyard_register` long after the set-up, a full heap, puts over 80 MiB, and the statuses for bad arguments.
  Destroying a group or a halo object, `halyard_is_symmetric`, `halyard_group_size` and `_rank_of`, and the fixed strings.
- **Errors:** that the cause is the right one, but for an exit; the wording of messages; `HALYARD_NO_RESOURCES`.
- **Groups:** collective calls or recoveries of different groups on several threads at once.
- **Disputes:** which of two hosts that cannot reach each other is evicted, and that it is only one.
- **Contexts:** that a fence does not wait, that one context's quiet does not wait for another's, and another thread's `_nbi` replies after a failed quiet.
- **Which way a large put was copied or sent,** since no counter says, but for salvos. So it is not known how many went as two halves, or whether a fault fell between two.
- **Giving way:** no counter says when a process did, so only its outcome was judged. Salvos were counted only on Linux 7.3.
- **Static variables** through `shmem_ptr`, across `_Fork`, or across a `fork` in an OpenSHMEM program.
- **OpenSHMEM** beyond the calls in [one small program](../tests/audit/shmem), the value of `shmemx_failed_pe`, its mistakes, and ending
  without `shmem_finalize`. Fortran.
- **Starting and ending:** other launchers, an allgather callback, ranks that disagree about their options, two claimants at one moment, and the
  launcher's input, output, `--bind`, `--mixed` and Ctrl-Z. That it kills a rank's whole process group. One that hears late of an abort.
- **Under load, or on many machines:** whatever only a scripted case tests. On the sixteen, a fault or a pause behind a full link, watchers that all go deaf, and a job without io_uring.
- **[The limits](../docs/semantics.md#conditions)** and their times, and settings that no row names. That includes late answers in a wary job, a pause behind a link that the job hardly uses or that filled 2 to 5 s before, a cut of large packets alone,
  two full links at once, a link that stays full for more than 130 s or loses more than about 70%, and hundreds of replacements at once, which only
  [the benchmark](scale-record.md#the-cut-that-ended-the-job) has met. The cap is lifted soon after each fault, so few recoveries were made behind it.
- **[Security](../docs/security.md):** another job with the same secret, a failed incarnation's handshake, a tool with the wrong secret, a caller who
  is another user, and bad frames from a proven peer. The audit cannot make a proof.
- **[The protocol](one-sequence.md#the-protocol-in-version-02)'s insides:** its windows, its budget for copies, and sequence numbers that wrap.
- **The rest:** `halyard top`, `why`, `trace`, `info`, `bench` and `check`, the counters' values, installing, the seismic example, and every figure for speed or scale.
- **Machines:** more than 96 ranks, 16 machines or 40 hosts, and so whatever only a large job does; packets of 1,500 bytes on the sixteen, since d119bba; several interfaces, lost ARP, slow first packets, Arm, and physical network cards.


## Grids, compression, checkpoints and spares

A second auditor, who also saw only the headers and documents, added the stencil client and its judge. `tests/audit/README.md` says how to repeat this.

### What it found

| | At | What happened | Outcome |
|---|---|---|---|
| 1 | `5f73d66` | When a restore from a directory was refused and the first member exited at once, others got `HALYARD_TIMED_OUT` and not the reason. 10 of 14 such jobs. | Fixed; 0 of 14 in the last pass |
| 2 | `5f73d66` | A host stopped hearing another, and then went mute. Its ranks were told that a healthy rank had been evicted. | A known defect |
| 3 | `5f73d66` | After an even split the launchers did not exit within 75 s, and two pages disagreed about when they should. | Already fixed, and the page corrected. The test is unchanged. |
| 4 | `b4f5e98` | An index went to a spare and came straight back. A third launcher woke from a pause of 2 s, and had the new, living ranks declared exited. 3 of 28 tries. | Fixed in `7640944`; 0 of 14 in the last pass |
| 5 | `14b9f5f` | Several groups on local disks lose checkpoints when the machines come back under other indices. | A known defect. The part `groups on local disks` fails. |

The fourth came only from dealing faults without waiting for the job to get over the last. The first guess at its cause, a launcher paused during any takeover, reproduced nothing in 66 tries.

### Runs that failed for other reasons

The first pass shared its machine with builds, at loads of 200 to 400 on 32 cores, and at times more.

| At | What failed | Why, as far as is known |
|---|---|---|
| `5f73d66` | Answers after 3.06 s (a split) and up to 3.14 s (cuts of TCP alone) | Probably the time that the harness took to make the cut. That was not yet recorded, so it is not proved. |
| `55681f8` | Answers after 3.24 s (a partition) | The cut took 0.82 s to make. |
| `5f73d66` | Two jobs did not finish two phases in 75 s, and in one a put blocked for 5.6 s. A failed quiet took 2.44 s, and not 1.1 s. | A phase took 10 to 45 s, and 4 s even with no loss. All three parts passed at a lower load, and in the last pass. |
| `5f73d66`, `55681f8` | Two jobs ended with `HALYARD_NO_CHECKPOINT` | The auditor's plan lost more than the level names. The library was right. |
| `b4f5e98` | A grid was refused | It was too small for 11 ranks. |
| `d8a825f` | A launcher exited with 129 | The shell that had started the run hung up on it while it was stopped. |

The new judge also raised false alarms, about guests that went home and about takeovers among overlapping faults. The client's first two were its own as well: it made its wave under
each rank's rounding mode, and expected the gaps of a strided array to be restored.

### On sixteen machines

At `b4f5e98`, 48 ranks ran on 16 hosts with 2 spares, under 0.3% loss and 29 faults. Three machines were taken away during the series, so the later jobs never started, and the records are those of 15.
They hold 1,218,830 exchanges, 50 restores from memory and 711 answers, the slowest after 2.43 s. The judge objected 16 times:

- Nine errors came 0.1 s before their kill, by the killer's clock, and 0.05 s had been allowed.
- Six objections are one event. Hosts 2 and 8 lost each other's heartbeats about 1.1 s before a brief cut of host 0, and host 2 was evicted. No monitor was running.
  In later runs, not the auditor's, one saw that network hold a pair's packets for 2.1 to 3.4 s.
- Six ranks' last records were on the lost machines.

### The last pass

`campaign.py here --seed 2000 --at-once 6` at `f9e6d6a` took 11 minutes, at loads from 270 down to 10, and was run once. 35 of its 36 parts passed, and the other is the fifth finding.
It made 4,174,667 puts and 3,693,586 exchanges under 1,069 faults. The slowest answer took 2.604 s. [The promises](../docs/promises.md) has the rest.

## The audit of version 0.2

The figures are from one such run, with `--seed 490000000`. It saw **no wrong byte, no wrong state, no lost checkpoint and no false success.**
Of its 32 parts, 28 passed. The others met the breaches below.

| Promise | Result | What was checked |
|---|---|---|
| **Arrival** | Held | 1.2 million checks of 1.4 million puts, and 670,000 strips |
| **Once** | Held | 1.3 million checks |
| **Scope** | Held | 102,000 checks |
| **Fence** | Held | 605,000 checks |
| **Release** | Held | 39,000 checks |
| **Progress** | Held | 906 checks. The judge objected once, wrongly: it overlooks that a failure in another group ends the writer's incarnation too. |
| **Answer** | **Broken** by [known defects](../docs/known-issues.md) | Some 2,000 timed answers. Two took up to 4.9 s, in a task whose only host was cut off. [With relays](#with-relays), some cuts in stages were answered late too. |
| **Fencing** | Held | 482,000 checks, and 342 areas of memory that a failed process had been writing |
| **Exact** | Held | 1.6 GB that was compressed, also between emulated processors, and with histories that were damaged on purpose |
| **Saved** | Held | 12,378 saves, and 508 restores after losses within the level |
| **Status** | Held | 692 exit statuses |
| **Apart** | Held | 1,194 tasks. Each of their 48 restarts followed a fault on the task's own hosts. |
| **One side** | Held | 2,746 processes that a later incarnation replaced |
| **Recover** | **Broken** in a job's first second | It held in 25 trials with faults during a restart, and in 23 storms. One of 58 short jobs ended: it lost one of its two hosts before its spare had joined. |
| **Same result** | Held | 5,036 restored states and 2,483 results |
| **Told** | **Broken** | 2,065 errors named a process that was indeed gone. But a rank that was in a short pause when another failed was killed before it saw an error. And two healthy ranks were told that they had lost the majority, and not the true cause. |
| **Rejoin** | **Broken** by the first of those | 57 incarnations of jobs whose ranks all rejoin. The paused rank lost its private memory. |
| **Ending** | Held | The end of every job |
| **Drain** | Held | 61 drains and 44 notices |
| **Resume** | Held | 53 restores in a new job, and 124 machines that came back with an empty or old disk |
| **Foreign files** | Held | 119 files of other runs, and 3 second jobs |
| **Full disk** | Held | A shared disk and a local one, each filled twice |
| **Done once** | Held | The same 1,194 tasks |
| **Exchange** | Held | 100,000 exchanges of 464 million values |
| **Calls** | Held | 20,000 checks of collective calls, gets, atomics and the heap. A lack of memory is tried only in `make test` and the full audit. |
| **Mistakes** | Held | 14 cases |
| **Languages** | Held | 30 cases, 5 trials, and an OpenSHMEM job under faults |
| **Strangers** | Held | 414 calls with noise or overheard bytes, and 13,500 silent calls to launchers that were capped at 256 MiB and 1,024 descriptors |
| **Other users** | Held | 7 cases |

## With relays

The parts `puts`, `two faults`, `cuts`, `lives` and `restarts` set `HALYARD_RELAY=off`, so that a cut between two hosts is a failure. [Relays](../docs/failure.md#a-bad-network) are on by default,
so these further trials used a copy of the scripts that leaves them on. They too saw no wrong byte, no wrong state, no lost checkpoint and no false success.

| Trials | First seed | Result |
|---|---|---|
| 30 of `cuts` | 491100000 | In three, a cut in stages held a call for up to 4.1 s, which was within 3 s of the last stage. In one, a cut healed just before the job ended well, and the spare behind it exited with 1. |
| 18 of `restarts` | 491200000 | In one, a cut in stages held calls for 3.3 s. |
| 12 of `lives` | 491300000 | All passed. |
| 391,000 puts during 12 cuts | 491500001 | All were right. The six cuts between two hosts failed nobody. |
| 5 jobs with a host cut from one or two others for 28 s | 491400000 | All went on saving, with no restart. |

## With relays, fields and MPI

`campaign.py brief` ran once with `--seed 717000000`, on four cores of a machine whose others ran the test suite. **Of 33 parts, 25 passed.** It dealt 1,735 faults, and checked 1.45 million puts,
12,595 saves, 474 restores within the level, 719 exit statuses and 706 tasks. It saw no wrong byte, no wrong state, no lost checkpoint, no false success and no hang.

| Part | What failed | Class |
|---|---|---|
| `local directories` | A job of 12 ranks was refused the checkpoint of 6, but its stores had already moved and recoded the files for their own placement. It did so again in 4 of 4 trials. The first job still resumed from its latest step, also with each of the 15 pairs of disks emptied. | **New breach** of Foreign files: the manual says that the files are left alone |
| `tasks` | In 717450002 and 717450004, a task whose only host was cut off was held in a save for 5.3 and 3.5 s. | Known defect |
| `cuts` | In 717350004 a save met a pause and then a cut. It was held for 3.85 s, which was 2.5 s after the cut. | Known defect |
| `two faults` | A rank was in a short pause when its neighbour failed, and was killed with no error. | Known defect |
| `lives` | In 717360000 files were made unreadable, and the stores renamed their folders. The harness gave the modes back by the old paths, so later jobs were rightly refused. With the modes back, `verify` finds the checkpoints saved. | The audit's mistake |
| `storms` | In 717400008 the job had finished before the first fault. The harness started every host again, and the judge took that new job for the same one. | The audit's mistake |
| `busy cases` | `seismic_refusals` forbids resuming on other ranks, and two trace cases forbid gaps among racing threads. The manual now allows both. | The audit is out of date |
| `scripted` | `forged_page_of_another_user-3` assumes that `top` sees every rank, and one row had no snapshot. | The audit's mistake |
| `scripted` | Two `python_exit` cases lost healthy ranks while all six Python jobs of that moment stalled for about 25 s. With a failure timeout of 1 s, one pause of nominally 0.75 s was a failure, and one cut was answered 0.07 s late. | **Unexplained.** Starved cores are likely, but not shown. All four passed in one run with less beside them, which does not clear them. |

One side and Ending held in this run. They are listed as broken for known defects: a cut-off rank that outlives its place, a second job behind a cut, and a returned host that exits with 1.

**Not covered:**

- **Fields:** scatter, gather, `.npy` files, the marks, export and `SavedField`. No judge checks the values after a resumption on other ranks.
- **MPI:** any program that calls it under `halyard run`, and so its restarts, `MPI_Abort` and `halyard-pmix`. The audit only starts its own client with `mpirun` and `mpiexec`.
- **Devito:** all of it.
- **Relays:** `detours` passed 4 trials with 8 cuts. Nothing checks the quarter of a second, the return to the direct route, the loss of a relay, or the move after a lasting cut. Several parts switch relays off.
- **Slow hosts:** one case passed, in which a slow host was moved and no step repeated. Nothing checks the thresholds, a move in vain, a host that merely has more work, or a fault during the move.

## After the wait for other objects' layouts

`campaign.py brief` ran once with `--seed 269000000`, on four cores of a machine whose others ran the test suite. **Of 33 parts, 27 passed,** and none was run again. It dealt 1,797 faults, and checked
1.45 million puts, 11,631 saves, 458 restores within the level, 760 exit statuses and 772 tasks. It saw no wrong byte, no wrong state, no lost checkpoint and no false success. No row of the promises changes.

| Part | What failed | Class |
|---|---|---|
| `mismatches` | All 12 ranks rightly timed out over a tag. Rank 11 then called with the others' tag, and got `HALYARD_TIMED_OUT` within 0.03 s, not after 4 s. By reading, `CreationBarrier` can take its attempt's number before the broadcast that ended the last attempt has arrived, and then gives up on it. | **New.** `group.h` allows no such early timeout. The cause is not confirmed. |
| `local directories` | A refused job of another size changed the files. | As before, and now a known defect |
| `tasks` | In 269450002 a task whose only host was cut off was held for 3.84 s. | As before: known defect |
| `two faults` | Rank 5 was in a short pause when rank 4 failed, and was killed with no error. | As before: known defect |
| `busy cases` | `seismic_refusals`, and gaps in four trace cases. | As before: the audit is out of date |
| `scripted` | `plain_first_contact-connect=3` was answered after 3.28 s. | Fits the known defect of two hosts with no relay |
| `scripted` | `python_drills-3` ran out of its 75 s. Its ranks took 48 s to start, as did two other Python jobs, and then spent the rest in `views`. With a failure timeout of 1 s, a cut was answered 0.03 s late. | As before: **unexplained.** The records cannot tell starved cores from a hang. |
| `scripted` | In `failure_in_finalize-cut-late` two ranks were answered after 3.19 s. In `cut_before_init-0-brief` a cut of nominally 1.5 s ended the job; its real length is not recorded. | **New, and unexplained.** Starved cores are likely, but not shown. |

The wait itself was read, and no case was found in which it hangs or picks another checkpoint. A closed incarnation is answered ahead of it. These limits are from reading alone:

- The 5 s are for each request. A resumption on other ranks asks for parts one after another, so it can wait for as long as another object's layout takes, even a foreign one's.
- A restart waits too, but only while an earlier job's object still has no layout.
- A group that starts afresh does not wait, and one with a copy in a shared directory waits for 0.5 s. Their saves can still find a small disk full.

## The scripted cases were starved

Both runs above had scripted cases that stalled or were answered late. `core_monitor.py` now reads how long each thread was ready and had no core. With nothing else changed, the scripted lane and the lane of
short trials ran again on their two cores, with `--seed 1301000000`. Eleven cases failed before that run was stopped. In every one a thread had waited 9 to 13 s for a core, and had run for under 0.1 s meanwhile.
The Python stall came too: a rank of `python_drills-3` waited 30 s of its 37, and ran for 0.6 s. So it was starved, and not hung. Healing a cut took the harness up to 4.4 s, so a cut of nominally 1.5 s could be a real failure.
Making one took up to 0.18 s, which counts against the 3 s, and is about what the answer of 3.19 s was late by. The old records are gone, so those failures are explained only by their likeness to these. The brief cut had a second cause, [in the launcher](#a-brief-cut-could-cost-a-host).

The short trials gave each launcher a session of its own. With `sched_autogroup_enabled`, Linux shares a core out among sessions first, so dozens of them stood against one that held every scripted job, the harness, and the
rest of the machine's work. Beside three busy processes, a fourth got 25% of a core if they were in its session, and 0.4% if each had its own.
Without those sessions, and with the same load, every scripted case passed. No limit was changed.

| Other repair | Why it is as strict |
|---|---|
| `seismic_refusals` no longer demands a refusal on two ranks | It demands a resumption there, with the same checksum. |
| Racing threads' traces may have gaps | They still may not repeat or go back, and new cases with one thread allow no gap. |
| `lives` finds unreadable files again by inode | The judge is the same. |
| `storms` does not start again a launcher that exited with 0, if a storm at the job's end hits every host | The judge is the same. To start them all would be a new job. |

A second model read these, and refused two first forms. One gave `top` 5 s in `forged_page_of_another_user`, which was a looser limit, so that case is as it was. The other kept hosts away after a storm in the middle of a job too.

## Fields, MPI and lost relays

These were the first trials of the new campaigns, apart from one or two of each that tried the scripts.

| Trials | First seed | What they saw | Result |
|---|---|---|---|
| 18 of `fields` | 400 | 55 resumptions on other ranks, 35 faults in them, 679 boxes of cells | No wrong bit. In 401 and 404 the audit shrank a job to one host with spares, which the launcher refuses. Alone with an empty disk, the host of 401 began at step 0. Such trials now keep two hosts. |
| 16 of `openmpi` | 200 | 47 restarts, 18 lost hosts | All passed. The longest wait inside MPI was 3.75 s, where the manual allows 4.5. |
| 12 of `mpich` | 300 | 37 restarts, 12 lost hosts | The same. Its messages go through shared memory, so only Halyard meets the cuts. |
| 18 of `lost-relays` | 500 | 36 faults of a relay at work, 2.1 million strips | All passed. The 18 faults that spared its ranks cost no restart, and each pair went back to the direct route. |
| 35, 44, 56 and 20 more of the four, 15 at once on four cores | 81000, 82000, 83000, 84000 | 109 resumptions on other ranks, 232 restarts of MPI, 40 faults of a relay | All passed. |

## With the new parts

`campaign.py brief` ran once with `--seed 1402000000`. **Of 37 parts, 34 passed.** It dealt 1,870 faults, and checked 973,703 puts,
10,023 saves, 408 restores within the level, 812 exit statuses and 710 tasks.

| Part | What failed | Class |
|---|---|---|
| `two faults` | Rank 7 was in a short pause when rank 6 failed, and was killed with no error. | Known defect |
| `local directories` | A refused job of another size changed the files. | Known defect |
| `strangers` | The new flood of other ports gave `select` too high a descriptor. With that mended, the same seeds passed. | The audit's mistake |

## A brief cut could cost a host

Starvation was not the whole explanation. `cut_before_init-0-brief` failed again with a cut of at most 1.59 s, and then in 10 of 60 runs on idle cores. A cut of host 2, or a pause of host 0, failed in none of 60 each.
A capture showed the other launchers cease to call after the heal. Host 0's first packet seems to acknowledge older data, which clears TCP's count of retransmissions, so the connection looked well while the rest waited for
its backed-off timer. Counting a retransmission in flight as unanswered took the failures from 28 of 96 to none. `brief_cut_after_the_launchers_talk` repeats that cut 32 times.

## More trials, 20 at once on four cores

| Trials | First seed | Result |
|---|---|---|
| 35 of `amnesia` | 93000 | All passed. |
| 46 of `lives` and 64 of `restarts`, with relays | 92000, 94000 | In seven, a cut in stages held a call for up to 3.9 s, which was within 3 s of the last stage: a known defect. |
| One of those | 94012 | An error rightly named a dead process, in a start where no `halyard_init` returned. The next start had the same number, and the judge took its process for the one named. It now leaves out a process that began after the error. |
| 267 of `storms` | 91000 | In 91106 two of three hosts died, and the job ended as the manual says. The judge had given every spare a vote, and now counts the manual's keepers. |

## Before the last fixes

`campaign.py brief` ran once with `--seed 1230000000`. **Of 37 parts, 33 passed.** It dealt 1,916 faults, and checked 959,363 puts,
9,553 saves, 419 restores within the level, 814 exit statuses and 582 tasks.

| Part | What failed | Class |
|---|---|---|
| `scripted` | Two of the 32 brief cuts cost host 0. | The launcher's bug above, which was fixed after this run |
| `cuts` | In 1230350003 a group that was cut off whole was killed with no error. | **New,** and now [a known defect](bugs/cut-off-group-is-not-told.md) |
| `restarts` | In 1230430003 a cut in stages held two ranks for 3.15 s, which was 1.9 s after the last stage. | Known defect |
| `processors` | Emulated ranks took 6 s for the 16 steps between two records, and saved every 2 s meanwhile. | The audit's mistake: the new parts had been added to the load on their cores. They now follow `scripted`. |

## The last run of 0.2.0

`campaign.py brief` ran once with `--seed 1130000000`. **Of 37 parts, 34 passed.** It dealt 1,923 faults, and checked 1,075,848 puts,
9,580 saves, 449 restores within the level, 814 exit statuses and 498 tasks.
The code was that of 06bce93e, on four cores of a machine whose others ran the test suite. No part was run again. It saw no wrong byte, no wrong state, no lost checkpoint, no false success and no hang.

| Part | What failed | Class |
|---|---|---|
| `two faults` | Rank 5 was in a short pause when rank 4 failed, and was killed with no error. | Known defect |
| `cuts` | In 1130350008 a cut in slow stages held rank 5 for 3.11 s, at a step where a save was due. Its error came 2.44 s after the last stage. | Known defect |
| `scripted` | In both cases of `no_rank_starts_without_every_host`, the launchers ended after 5.05 to 5.13 s, where 5 are allowed. By the files' times, the harness spent 2.0 s of that before it started them. They gave up after their 3 s, with the right message. | The audit's mistake: its clock starts before its own set-up. The case is unchanged. |

Apart and Drain held in this run. Their rows now say that they are broken, because known defects break them.

## The same seed after the fixes to 0.2.0

The code was that of e9c3f474, on four cores of an overloaded machine. **Of 37 parts, 32 passed.** No judge saw a wrong byte, a wrong state or a false success.

| Part | What failed | Class |
|---|---|---|
| `puts` | A survivor that waited for a stopped rank was told, and was then out | A cost of [a fix](bugs/call-outlasts-its-incarnation.md), which the judge does not allow |
| `scripted` | In three cases of `silence_at_the_last_barrier`, the launcher that was cut off as the job ended went on trying for 900 s | [Open](bugs/endings-behind-a-cut.md) |
| `cuts` | In 1130350007 one launcher exited with 1 after a good job | Probably the same; not examined |
| `shared directory`, `local directories` | The resumptions were refused, since each job had other arguments and no description. So these parts checked nothing. | The audit's mistake. Its jobs now have a description. |

## The latest run

The same seed, at da511983, on twelve cores of a busy machine. **Of 37 parts, 33 passed.** It dealt 1,968 faults, and checked 1,337,248 puts,
9,453 saves, 443 restores within the level, 745 exit statuses and 498 tasks. It saw no wrong byte, no wrong state, no lost checkpoint and no false success.

| Part | What failed | Class |
|---|---|---|
| `scripted` | The three cases of `silence_at_the_last_barrier` | [Open](bugs/endings-behind-a-cut.md) |
| `cuts` | In 1130350008 a cut in stages held rank 5 for 3.16 s | Known defect |
| `short jobs` | In 1130370021 a notice ended a job without restarts, and rank 2, which was still at work, got no error | [Fixed since](bugs/notice-leaves-a-group-standing.md) |
| `processors` | Emulated ranks were judged to stand still for 7.8 s after a kill | They had restored after 1.5 s, and then took a third of a second for each step. Why they were so slow was not examined. |

## What the judges can see

`tests/audit/plant_bugs.py` puts these bugs into a copy of the launcher and the library. The same trials raised no such objection without the bug.

| Planted bug | Trials that objected |
|---|---|
| A resumption skips the newest checkpoint | 4 of 6 |
| Too few disks are taken to mean that nothing was saved | 2 of 4 |
| A checkpoint claims to survive one host too many | 1 of 4 |
| A failed job ends with status 0 | 6 of 6 |
| A second failure in a row ends the job | 3 of 3 |
| A failure restarts other tasks too | 2 of 2 |
| A pool forgets the tasks that are done | 1 of 4 |
| Any proof of the secret is believed | 1 of 1 |
| A resumption on other ranks drops the ghost cells beyond the grid | 4 of 4 |
| It drops the last row of the receivers' traces | 1 of 2 |
| A rank that waits inside MPI is left for three times as long | 2 of 2 |
| PMI gives the keys of the first incarnation | 2 of 2 |
| A pair of hosts tries only one relay | 2 of 2 |

No bug was planted in the data path. Its judges are given doctored records in `make test`.

## What the judges allow

| They allow | Why |
|---|---|
| A call that begins after the 3 s, or in a process that was stopped then, has 0.5 s from when it runs. | No call can return before it is made. |
| In the short trials, a call that begins over 0.2 s after a fault has 3 s from its own start, and a wait that lists only unharmed neighbours has 6 s. | Those clients do not record which call first involved the failed rank. |
| A call is not timed during a drain, a notice or a storm of overlapping faults, or if the audit itself was starved for 0.25 s. | Ranks stand still for a move on purpose, and the 3 s are real ones. |
| A survivor may be out, if it was told half a second after the first. | [A call that outlasts its incarnation](bugs/call-outlasts-its-incarnation.md) is ended so. |
| A passive rank need not be woken if a member of its team is told of a failure by its first half second. | Any team's failure restarts all. `audit.ShortRun` once failed so, when a rank turned passive 1 ms after a teammate was told. |
| A put to a living rank behind a full link may take any time. | It involves no failed rank. |
| A launcher that a fault took out of the job may exit with any status but a false 0. | It may be unable to learn the ending. |
| A job may take an earlier checkpoint, with a warning that names both steps, if local disks are unreadable or more than `hosts_lost` are gone. | Saved allows that for damaged files. |
| A task whose ranks finished less than 2 s before a fault hit them may run again, unless the pool died after logging it as done. | Its end may not have been recorded. |

The short trials also shorten the start-up, rejoin and grace timeouts.
