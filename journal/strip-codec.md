# Compressing strips

## The problem

Between machines the exchange equalled bare sockets, and both were limited by bytes: on sixteen two-core machines, strips of 64 KiB made
135 steps a second and strips of 23,000 bytes made 301. Tidewater needs 200, and no bit may change.

A prototype had compared general compressors with prediction in time, on strips recorded from finite-difference runs. LZ4 gave 1.1x, byte shuffling with LZ4
1.3x, zfp 1.3x in 860 µs and fpzip 1.6x in 1,600 µs. Prediction from the last six strips gave 2.0x to 3.3x in 57 µs. So the question here was how to build that.

Ratios below are for such recordings (`rtm`: noise injected at the surface; `coarse`: three points in a wavelength; `shot`; `elastic`; `heat`, in doubles), and for
`halyard-seismic --size 80x80x80 --noise-sources 125` on eight ranks, counted on the interface between steps 500 and 900.

## How many strips of history

| Ratio | 4 | 5 | 6 | **7** | 8 |
|---|--:|--:|--:|--:|--:|
| `halyard-seismic` | 2.03 | 2.40 | 2.92 | **3.28** | 3.36 |
| `rtm` | 1.89 | | 2.33 | 2.61 | 2.82 |
| `coarse` | 1.53 | | 1.75 | 1.86 | 1.98 |
| `shot` | 2.26 | | 3.28 | 3.49 | 3.57 |
| `elastic` | 2.87 | | 4.10 | 4.21 | 4.29 |
| `heat` | 3.41 | | 8.69 | 9.12 | 9.92 |

The cost is memory traffic, and not arithmetic. A strip takes 19 µs while its history is in cache. A host's four ranks have 15 MB of histories, and on the test
machines a strip took 63, 72 and 91 µs of elapsed time at depths of 4, 6 and 8. On a clean network, depth 4 made 210 steps a second and depth 7 made 206, which is a
tie. Behind a capped link only the ratio counts. Seven keeps six edges under 6 MiB.

## Packing the residuals

Bits for each value, worked out from the residuals of a six-strip prediction. Only the first was built.

| | `rtm` | `coarse` | `shot` | `elastic` |
|---|--:|--:|--:|--:|
| **A width for each 8 values** | 13.8 | 18.3 | 9.6 | 7.7 |
| A width for each 4 | 13.5 | 17.9 | 9.4 | 7.5 |
| A width for each 16, with exceptions | 13.4 | 17.6 | 9.2 | 7.3 |
| A width for each value, from the prediction's exponent | 12.9 | 16.9 | 8.7 | 7.1 |

The last is 8 to 11% better, because a value near a zero crossing has a large residual in units of its last place, and widens its whole group. But it needs a shift of
its own for each value, and the codec's time already costs a quarter of the gain. It is the thing to build if links, and not cores, are the limit.

## The same bits on every processor

[format.h](../src/codec/format.h) has the argument. The prototype used fused multiply-adds. Highway's `MulAdd` is fused on some targets and not on others, so we multiply and
add separately. That loses nothing: the product's rounding is far below the noise that the predictor amplifies anyway. `fegetround` reads only the x87 unit on x86, and so misses a
program that sets the SSE rounding mode directly. So the codec always sets the mode, which also masks a Fortran program's traps.

`tests/codec/portability/check` encodes with gcc, clang and an AArch64 build under emulation, in vector and portable code, and decodes each result with all six, with
denormals flushed and rounding upward. libFuzzer ran the decoder a million times under ASan and UBSan with no finding.

## When the histories part

By design they cannot: a recovery makes new ones, and the sender restarts whenever it sends a section raw. But a wrong value must be impossible, so each message has a position and an
CRC-64 of its strip. (It was first XXH3, which took a tenth of the codec's time.) The receiver could ask for the strip again, but the sender may be computing. The raw strip stays in the sender's outbox until the receiver
starts its next step, so the receiver fetches it with a get, and needs no help.

## The fit, and two wrong guesses

We guessed that fitting one strip every sixteen was enough, and on all five recordings it was. Our own test data then showed two failures.

- **Standing waves.** If all places move in step, one strip allows many predictors that are exact for it and wrong for the next. The ratio fell from 7 to 1.2. The ridge was relative to each
  column, which made huge weights on tiny differences cheap. It is now absolute, and earlier fits count at half weight.
- **A jump in the data.** With that memory added, one discontinuity spoilt the fit for hundreds of steps: 2.13x in place of 2.93x, noticed only because `auto`, which restarts the
  history, compressed better than `on`. Earlier fits now count in proportion to their precision.

## Following the bottleneck

Sixteen two-core machines, 64 ranks, `--data wave`, compression on. Steps a second: the median of three or four runs in shuffled order, and the range.

| First set of machines (floor 144) | |
|---|---|
| All strips encoded, then sent in one system call | 170 (169 to 188) |
| Each strip sent while the next is encoded | 166 (135 to 167) |

| The same machines later (floor 125) | | Codec, µs a step |
|---|---|--:|
| As it was | 165 (162 to 178) | 725 |
| Histories in huge pages | 154 (151 to 160) | 654 |
| AVX2 in place of AVX-512 | 143 (137 to 148) | 767 |
| No software prefetch | 139 (132 to 141) | 1,056 |

The machines were 30 to 45% idle, and yet raw strips of the compressed size made 277 to 301. So the codec's time was on the critical path: encode, travel, decode. Most of it is the prediction, which does not
need the strip. **The coefficients now travel one strip early, and a waiting rank makes the predictions** for the strips that are on their way and for its own next ones. A prediction is written over the oldest
strip, so it takes no memory. The design before this is commit 6785bad.

| Second set of machines (floor 129) | | p99, ms |
|---|---|---|
| Predicting only when the strip is there | 195 (192 to 206) | 12 to 13 |
| Predicting ahead, and looking for the strips after each prediction | 200 (197 to 209) | 13 to 15 |
| **The same, yielding the core before each** | **206 (204 to 211)** | 15 to 18 |
| Yielding, but making all predictions before looking | 196 (195 to 202) | 13 to 14 |

We expected 15%, and got 6%. The p99 is of time inside the library, which now includes the next step's predictions and the turns given to other ranks.

**Wider ghosts, exchanged every second step,** lost: `halyard-seismic --exchange-every 2` made 104 steps a second against 145. They bring twelve more neighbours and redundant
work, and strips that are two steps apart predict less well.

### One core for four ranks

The full-size job has one core on each machine, and its slowest machines are never idle, so only the total of the work counts. On sixteen such machines the prediction took 13% of the core, the checksum 3%,
the rest of the codec 9%, the benchmark's filling and checking 6%, and the network 37%. A bare loop over the same memory took 15 to 37 µs a strip, depending on the machine. Prefetch distances and a history
with its strips interleaved changed that by under 15%, so the limit is memory bandwidth.

**Strips are now predicted in pairs, from one reading of the history** ([format.h](../src/codec/format.h)). That reads four strips for each step in place of seven, and changes no ratio in the table above by more than 0.1%. Three at a time would read
3.3 and write more. **The checksum is ISA-L's CRC-64,** which takes 1.5 µs against 4.6, since that library picks its vector unit at run time.

| Sixteen one-core machines, compression on; the floor made 72 to 74 | Steps a second | Codec, µs a step |
|---|---|--:|
| As it was | 102 (101 to 109) | 683 |
| **Pairs, and the CRC** | **107 (105 to 109)** | 530 |
| A later series: pairs, and the CRC | 107 (101 to 109) | 539 |
| The same, with all histories in huge pages | 107 (107 to 108) | 530 |
| Huge pages, and no predicting ahead | 106 (94 to 112) | 493 |
| Huge pages, and no yielding | 109 (106 to 113) | |

Huge pages gained a quarter on the bare loop on some machines, and nothing in the job, so they were not kept. Predicting ahead and yielding neither gain nor cost here, and stay for machines that have idle time.

The first version paired every strip, so the fit could take a step only at every second one, and a test found that the ratio came back too slowly after a jump in the data. Taking two steps on the same
samples was worse, since it fitted standing waves too closely. New coefficients are now first used for a single strip, so a fit that is converging runs at full speed, and a calm stream has one single strip in seventeen.

**One connection for each pair of hosts** would send 6 to 8 packets a step in place of 16. Bare sockets that move the same bytes from one process on each machine made 213 and 229 steps a second, against 160 and 163 from four. That
bounds the gain at 1.7 ms of our 9.3, before the cost of passing strips to the process that sends them. We did not build it: one rank's strips would depend on another rank's process being alive and running.

### What is the machines' own

| Steps a second, three runs | Halyard | Bare sockets |
|---|---|---|
| Strips of 64 bytes | 415 (409 to 428) | 490 (486 to 537) |
| 64 KiB raw | 147 (136 to 153) | 149 (144 to 152) |
| 64 KiB raw, with 1.5 ms of compute | 99 (92 to 100) | 98 (98 to 100) |
| The same, with a wavefield compressed | 117 (115 to 117) | |

Of the 2.4 ms that a step takes with no bytes, 2.0 are the machines' and 0.4 are ours. Compute and exchange add up for bare sockets too. Four ranks' compute takes 3 ms of each of the two cores, which also carry the packets.

## Results

Sixteen two-core virtual machines, 64 ranks, commit e3a9633, default settings, `--data wave` with every byte checked. The floor checks one word in each 4 KiB, and has its best congestion control, and a 5 ms
retransmit timeout except on the first row. Runs took turns in shuffled order, three each, or four on the first row. Processors and speeds vary between machines. The runs are in `bench/results/compression.jsonl`.

| Steps a second | Halyard | Floor | Ratio | Target |
|---|---|---|--:|---|
| MTU 60,000 | 207 (203 to 212) | 149 (144 to 152) | 1.39 | 1.4, **just missed**; 200 steps/s, met |
| Links capped at 500 Mbit/s | 146 (144 to 151) | 59 | 2.5 | 1.7 |
| 1% loss | 150 (148 to 153) | 130 (128 to 142) | 1.15 | 1.3, **missed** |
| MTU 1,500 | 128 (128 to 131) | 82 (79 to 82) | 1.56 | 1.3 |
| MTU 1,500 and 1% loss; the machines slowed down during the series | 57 (53 to 90) | 45 (39 to 52) | 1.3 | |
| `halyard-seismic` on blocks of 64x64x64, against its twin on tuned MPICH, with the same checksum | 145 (140 to 146) | 67 (67 to 70) | 2.2 | 1.5 |

- The solver made 114 with compression off, so most of its lead over MPICH is not compression's.
- On the slower machines of the table above, compression set to `on` gave 1.6 times the floor.
- **Why 1.39 and 1.15.** Raw strips of the compressed size make about 280 steps a second, and about 265 under loss (at 32 KiB, on other machines). The codec takes 0.7 ms on each rank, and two ranks share a core. Under loss, strips
  that do not compress make only 0.91 of the floor, and the codec's elapsed time rises to 0.86 ms. We did not trace that. The trials cost about 2% of these 1,500-step runs.
- Paced at 200 steps a second the job keeps the mean rate, but with nothing to spare: in the median run 1,166 of 1,500 steps started late.
- `halyard run -n 8 -- halyard-seismic --size 128x128x128 --steps 3000` over TCP put 3.0 times fewer bytes on the interface with `on` than with `off`, with the same checksum. The target was 1.7. It is one run, and counts the steps before the wave has spread.
- A day later, on two other sets of such machines, commit 8afc69f made 149, 154 and 184 against a floor of 106, 122 and 122, which is 1.26 times by medians; and 189 against 105 with compression off, in one run each.
  The hypervisor took up to 15% of the time in those runs.

No design closed the gap at 1% loss. These are from another sixteen machines, three runs each in turn, where the floor made 132 (128 to 133).

| | Steps a second |
|---|---|
| Default settings | 150 (148 to 151) |
| Compression `on` | 146 (127 to 150) |
| `on`, predicting only when the strip is there, from eight strips | 147 (146 to 147) |
| `on`, with four strips of history | 152 (148 to 158) |

## Memory

Each end of an edge has room for the last twelve strips of each field, in each direction. For six edges of 64 KiB that all leave the host, that is 9.2 MiB.
Reading them is most of the time that compression takes, so the sender uses only as many as repay it.
`HALYARD_COMPRESS_MEMORY` limits the total for a rank. An object whose histories would pass it keeps fewer strips, which compresses less. If not even
two fit, it is not compressed. Buffers for the compressed and the expanded strips take about one strip more for each direction, or a few for a field of noise. The histories are on huge pages where the kernel
allows, which may add up to 1 MiB for each object.

## If the two ends disagree

A strip that is sent raw, or a change of mode, restarts the history at both ends. As a safeguard, every compressed strip also carries its
position in the history and a 64-bit checksum of its contents. If either is wrong, the receiver reads the uncompressed strip from the sender's
memory, and both ends restart. `HALYARD_IMPAIR=history=0.01` provokes this, for testing.
