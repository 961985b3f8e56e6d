# Saving in the background, and choosing the interval

## Behind the exchange

**This section's choice was wrong.** [A better measurement](useful-steps.md#the-save-was-too-gentle) replaced the small window with one of 4 MiB.

A save must not delay the strips. TCP has no priorities that we can count on, so the sender limits what it has unacknowledged. A strip then queues behind at most one
window, and a congested link slows the save by itself. The saving thread waits by sleeping, because a library wait would spin and take over the event loop.

The machines and the commit are those of [the redundancy's measurements](checkpoint-redundancy.md#measured). For the other rows we changed `kBackgroundWindow`, or
waited for each save at once, as the example used to. With 3 MB of state on 64 ranks, and a checkpoint every 100 steps:

| Steps/s | Round 1 | Round 2 | Round 3 | A save takes |
|---|--:|--:|--:|--:|
| No checkpoints | 123.1 | 120.8 | 88.1 | |
| **Background, 128 KiB** | 94.5 | 104.4 | 68.4 | 1.0 to 1.5 s |
| Background, 1 MiB | 83.3 | 78.6 | 77.4 | 0.4 s |
| Blocking | 76.0 | 72.3 | 79.2 | 0.2 s |

The small window won two rounds and lost the third, in which the machines' speed was changing. With 64 MiB on 32 ranks and a checkpoint every 80 steps, one run each:

| | None, before and after | **128 KiB** | 512 KiB | 2 MiB | Blocking |
|---|--:|--:|--:|--:|--:|
| Steps/s | 18.1, 17.1 | 13.7 | 12.7 | 12.6 | 11.5 |
| A save takes | | 6.5 s | 7.0 s | 3.5 s | 2.3 s |

The two smallest windows are flattered there, since their second saves had not quite ended when the timing did. Background saving hides perhaps a third to a half of the cost. We
had expected it to hide nearly all, but these machines have no idle processor to hide it in. The price is that a checkpoint is older when it becomes usable, which a
failure adds to the lost work.

## Only the changes

The first version sent the whole state each time. Then we worked out the example's state for a run of ten minutes: the ranks under the line of receivers hold 15 MB of traces beside 3 MB of
wavefield, and nearly all of it is the same as at the previous checkpoint. So a sender now compares its snapshot with the previous one, in blocks of 16 KiB, and a holder that has the
previous shard starts from a copy of it. Both snapshots are in memory anyway, so the comparison is exact and needs no hashes. The tables above were measured before this.

## The interval

It is Young's: the square root of twice the cost times the time between failures.

**The cost** is the time from a snapshot until it is saved, less what as many undisturbed steps took. Processor time alone said 13 ms where the job lost about 180. Our first
version averaged that figure in whenever it had no undisturbed steps, as after each restore, and so saved three times too often at first. It now serves only until
there is a real measurement.

**The time between failures** starts as the program's assumption. Our first version counted that as one observed failure. With a loss each minute and ten minutes assumed, it
would still have believed in 195 s after three losses. The assumption now counts as a quarter of one, which gives 100 s. It was later lowered to a tenth.

## Giving way to the store

**This has since [been removed](save-cost.md).**

On 288 machines of one core, with four ranks each, a save took 3 to 5 s beside the steps, and cost 1 to 2.5 s of them. It took 1.7 s when the ranks stood still for a
move. So a rank now sleeps in its step call while its store says that it is busy. The store says that it is idle after 100 ms with no message, so one silent holder does
not stop the job. It is busy only once every member has its snapshot, so no member can need another's next step.

Four launchers, each with four ranks of 3 MiB on one core, in three runs. The last row's were made after the others, not in turn.

| | A save takes, ms | It costs, ms |
|---|---|---|
| Before [the work on its processor time](the-store.md#a-saves-processor-time) | 367, 376, 373 | 129, 132, 134 |
| After it | 180, 167, 188 | 61, 59, 67 |
| And giving way | 103, 96, 93 | 86, 80, 76 |

So on four hosts giving way loses: with a failure each minute, Young's formula gives 5.3% against 4.9%. It should gain where the delays of many hosts add up, and
[on sixteen](useful-steps.md#the-save-was-too-gentle) blocking once cost no more. So it applies from sixteen hosts. We had not measured it at size when we chose that.

Each incarnation also saved half a second after its restore, only to learn the cost. With a fault every 15 s, that job gained 30 steps each time. Each host's store now
remembers its ranks' measurements, so the first save after a restart comes a whole interval later.

## Under failures

This was the first attempt. [useful-steps.md](useful-steps.md) explains its slowdown, and has the present figures.

`halyard-seismic` on sixteen machines of two cores and two spares, with the code of commit `96cbb78`, and with slow hosts not moved. A host was lost by cutting it off silently. Each
column is one run. The small state ran for eight minutes, not ten, through eight losses that included host 0 and two adjacent hosts at once, and ended with the checksum of a calm run on
one machine. The large state ran for a minute, and was ended before its checksum.

| | Target | 64 ranks, 64 x 64 x 64 cells | 32 ranks, 64 MiB |
|---|--:|--:|--:|
| From a host's silent loss until rank 0 steps again | 5 s | 2.7 to 3.0 s | 4.4 s |
| Useful steps with a loss each minute | 85% | **66% to 79%** | not measured |
| Checkpoints' cost at the interval for a loss each ten minutes, calculated from the cost of one | 3% | 1.3% | **3.4%** |
| Steps computed twice in a drain | 0 | 0, in an earlier run | 0 |

**The 85% is missed.** The run made 117.4 useful steps a second. Short calm runs made 179.0 before it and 149.1 after it, so the machines' drift is as large as what was to be
measured. Within the run, 11% more steps were computed than were needed, 4.8% of the time was spent standing still, and 2.8% on checkpoints by the library's own measure, which would make
83%. Between failures it stepped at 177 a second before the first spare took over and at about 140 afterwards. We did not find out whether the spares were slower, the machines had slowed, or
the later wavefield compresses less.

With a checkpoint that costs 0.19 s and takes 1.4 s, Young's formula allows about 85% at best. Doing better needs fewer bytes, or a save that ends sooner. With the large state the first loss cost 30 s of
work, since the interval was still the one for a loss each ten minutes.

## At size

`bench/recovery.py` kills one launcher's ranks, on a machine of 32 cores, three times. With 256 ranks all had restored and rebuilt after 0.25 to 0.31 s, and with 1,024 after 0.87 to 1.07 s, using 13 and 21 ms
of processor time for each rank. **With 4,096 ranks it gave no result in 100 s,** with every core busy. Background threads then polled for their messages every 4 ms, which would be a million
wake-ups a second. They now sleep until a message arrives. We have not run it again, so that this was the cause is a guess.

## Incarnations that save nothing

On 1,000 machines the interval grew to 27 s, and with a fault every 12 to 18 s the job restarted four times from one step. More failures shorten Young's interval, but not the floor of three times a save's length.
Each incarnation in a row that has saved nothing now divides the next one's first interval by four, down to half a second. Halving would still give 13.5 s, and use up `--restarts 3`. It has not been run at size.

## Further rules

After each incarnation in a row that has saved nothing, the first save comes four times as soon. A wait with a timeout that kept the members from meeting at a save is given its time again.

The measured cost is kept over a restart.
