# Fewer passes over a strip

## The problem

[Fixed pointers](bugs/kept-halo-pointers.md) gave the halo object two more copies of each strip. With stamped strips on shared memory it fell from 28,800 steps a second to 5,420, and nobody saw it, since
`bench/compare` timed only plain puts. It now times both objects. And on two-core machines with four ranks each, a rank spent 800 µs on a step of a wavefield, against 300 for strips of the compressed size.

The fivefold loss overstates what a real program lost. The copy into the inbox reads every line, so it turns a stamped exchange into [a dense one](fresh-strips.md). A program that reads its strips paid that already.

Unless it says otherwise, a figure is the median of three runs in turn on a quiet 32-core AMD EPYC virtual machine, with 512 KiB of second-level cache for each core. Its speed drifts by a tenth between series, so compare only within
a table. *Small hosts* is `bench/hosts 0 16 2 4` with `HALYARD_COMPRESS=on`, where four of a rank's six strips leave its host. Commits whose messages speak of `X_` variables have the switches.

## The count, and the roofline

A host's histories push everything else out of the cache between two steps. So a buffer that belongs to one edge is *cold*, and writing it crosses the memory bus twice: the lines are fetched, and later written back.
A buffer that all edges share stays *hot*.

| Pass over a compressed strip | `d20d084` | With the calls that lend |
|---|---|---|
| Read the array | the program's | the program's |
| Write the outbox | cold: 2 crossings | hot |
| Read it | hot | hot |
| Write the alternating outbox | cold: 2 | streamed: 1 |
| Read it for the checksum | hot | hot |
| Read it for the coder | hot | hot |
| Write the decoded strip | cold: 2 | hot |
| Read it for the checksum | hot | hot |
| Read it | hot | gone |
| Write the inbox | cold: 2 | gone |
| Read it, to write the other array | hot | hot |
| **Passes; crossings** | **11; 8** | **9; 1**, or 7 passes with a coder that makes the checksum itself |

By our estimate, seven strips of history add 11 crossings at the two ends, and the message's own copies 3. A strip that stays on its host went from 9 crossings to 2. So a step went from 106 to 64.
With all 32 cores at work, each gets 5.6 GB/s (4.6 to 5.8), or 11.7 µs for a crossing of 64 KiB. The bound from memory thus fell from 1,240 µs to 750, and the histories are 515 of that.
The kernel's work comes on top: stamped strips of 20 KiB cost 284 µs. Without compression, the roofline is `bench/floor.c`: one copy on shared memory, and two over TCP.

## Each change by itself

| Small hosts, `--data wave`, with the old coder | CPU µs a step | Gain |
|---|---|--:|
| `d20d084` | 2,394 (2,310 to 2,647) | |
| Put from the outbox, and expand into the inbox | 2,124 (2,109 to 2,228) | 11% |
| The calls that lend, with one hot buffer | 1,720 (1,632 to 1,730) | 19% |
| Histories on huge pages | 1,603 (1,546 to 1,706) | 7% |
| No predicting ahead while waiting, which costs a second pass | 1,511 (1,447 to 1,562) | 6% |
| *A second series, of six runs:* all but the last change | 1,516 (1,478 to 1,605) | |
| Compress from the hot buffer, and stream the original to the outbox | 1,428 (1,329 to 1,505) | 6% |
| Keep no original (unsafe: only a bound) | 1,373 (1,266 to 1,458) | 4% |

On four cores of a Xeon whose 300 MiB cache holds every history, the first three changes together gained only 16% (530 µs to 443), and streaming lost 1% at 64 KiB and 4% at 16 KiB. So it starts at 32 KiB.
There the old coder was 57% of a step, the kernel 22%, the benchmark's own waves 13%, and our remaining copies 3%.

| 27 ranks on one host, steps a second | Stamped, shared memory | Dense | Stamped, TCP | Dense |
|---|--:|--:|--:|--:|
| The floor | 26,600 | | 1,960 | |
| `d20d084` | 4,130 | 4,030 | 2,070 | 1,680 |
| Fixed pointers, put from the outbox | 4,870 | 4,480 | 2,490 | |
| Lending the alternating buffers | 22,300 | 3,970 | 2,780 | 2,280 |
| Lending one hot buffer to pack | 23,800 | 4,260 | 2,790 | 2,430 |

Over TCP the hot buffer makes the put keep a copy, which a busy host [stages anyway](fresh-strips.md#over-tcp-stage-every-large-put). We first dropped it on those figures. More runs then gave 3,190 against 3,140 stamped, 2,700 against 2,410 for a grid,
and 472 µs against 528 at 200 steps a second. With four ranks, where nothing is staged, it made 4,680 (4,210 to 5,820) against 5,030 (4,670 to 5,510). We kept it.

The aims were 0.9 of the floor on shared memory, and 1.45 over TCP. These series give 0.89, and 1.44 of a floor of 2,220. In a last one, on a host whose other tenants were busy, `bench/compare` gave 0.62, 0.85 and 1.00,
and 1.62, 1.86 and 1.43. Plain puts reach 0.91 and 1.46, so little of what is missing is the object's. The grid went from 5,050 steps a second to 6,210 on shared memory, and from 2,460 to 2,700 over TCP.

## Sizes that nothing was tuned on

`bench/strips` copies from one array to another and checks every value. Steps a second, with the old coder, and with `d20d084` in brackets.

| Strip, bytes | C, lending | C, fixed pointers | Fortran | Python, `pack` | Python, fixed arrays |
|---|--:|--:|--:|--:|--:|
| Shared memory: 3,000 | 59,000 | 55,500 (56,500) | 54,200 (51,800) | 7,350 | 8,930 (8,650) |
| 50,000 | 6,470 | 5,860 (3,900) | 6,160 (4,680) | 3,320 | 3,510 (3,230) |
| 1,400,000 | 61 | 34 (30) | 45 (28) | 37 | 30 (26) |
| Small hosts: 3,000 | 2,570 | 2,430 (2,430) | 2,490 (2,580) | 1,070 | 1,180 (1,120) |
| 50,000 | 345 | 252 (228) | 272 (224) | 241 | 221 (196) |
| 1,400,000 | 7.9 | 6.9 (6.1) | 8.0 (6.4) | 7.0 | 6.8 (5.7) |

Single runs lay up to a fifth from these. Small strips gain nothing. In Python, `pack` and `unpack` check each array's shape and dtype, which costs small strips more than the copy did.

## Not built

| | Why not |
|---|---|
| A coder that reads and writes strided arrays | It would save four passes in the second-level cache and no crossing, unless a strip outgrows that cache. A callback needs the whole strip anyway. |
| No original, with a failed checksum as an error | It gains the 4% above, and a fault that heals itself would end the job. The history cannot stand in, since it does not hold every bit pattern. |
| Lending the neighbour's own inbox on shared memory | The program's code would run inside [a writer guard](writer-guard.md), where it cannot be stopped short. A stamped benchmark would also move nothing. |
| Callbacks in Python and Fortran | A NumPy view can outlive its callback unseen. `pack` and `unpack` copy at once and keep no pointer, so they get the real buffers with no callback, and Fortran programs gain unchanged. |

## Wrong guesses

- That a pass costs the same wherever it is. Hot passes hardly show, and the same change gained 33% on one processor and 16% on another.
- That work done while waiting is free. Where ranks share a core it is another rank's time.
