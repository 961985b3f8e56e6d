# A quarter fewer bytes: Rice codes, and a history of chosen depth

## The problem

Between machines the exchange is limited by bytes, and on small machines by the processor too. [The first codec](strip-codec.md) was half of a rank's
processor time, and sent a width for every eight residuals, so one value near a zero crossing widened them all. A prototype gave each value a Rice code, with
a width that both ends work out. It had only floats, whole tiles and no checksum. [format.h](../src/codec/format.h) describes what was built.

## Ratios

`codec-bench` on three strips of each recording of `bench/record_strips.c`, for 256 steps (`heat`: 128) without the first 32. Constants were chosen on the first seven columns.
The recordings start at steps 300, 900 and 1744 of `shot`, 900 of `rtm`, 600 of `coarse`, 1200 of `elastic`, 200 of `heat`, and 700 and 1700 of `ormsby`. The peak period has 78 steps in `shot`, and 26 in `coarse`.
`ormsby` has another grid, time step and wavelet; it has six strips, and nothing was tuned on it. No constant was tuned on `wave` either, but its timing showed the biased estimate below,
and its nearness to the goal prompted us to leave out empty flags.

| | Shot: early | middle | late | `rtm` | `coarse` | `elastic` | `heat` | `ormsby`: early | late | `wave` |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| d20d084 | 2.76 | 3.36 | 3.06 | 4.21 | 1.99 | 3.99 | 3.84 | 4.67 | 4.04 | 3.00 |
| Always 6 strips | 2.46 | 4.07 | 3.71 | 5.14 | 2.10 | 5.11 | 3.32 | | | |
| Always 8 | 3.52 | 4.38 | 4.17 | 5.54 | 2.57 | 5.14 | 6.08 | | | |
| Always 10 | 3.96 | 4.47 | 4.21 | 5.58 | 3.05 | 5.22 | 7.70 | | | |
| Always 12 | 4.16 | 4.52 | 4.22 | 5.59 | 3.11 | 5.33 | 8.51 | | | |
| **The encoder chooses** | **3.98** | **4.32** | **4.17** | **5.46** | **3.05** | **5.12** | **8.51** | **6.50** | **5.06** | **3.50** |
| Its mean depth | 9.9 | 7.8 | 8.3 | 7.7 | 10.0 | 6.6 | 12.0 | 8.4 | 6.6 | 6.3 |
| Goal | | | 4.1 | | 2.9 | | | | | 3.5 |

## The roofline

**Bytes.** At depth K a pass reads (K + 1) / 2 strips of history and writes 1.5. The scales add an eighth of a strip each way. At depth 8 that is 400 KiB for a strip of 64 KiB.

**Instructions.** Under AVX2, by callgrind on `rtm` at depth 8, a value takes 15.8 instructions to encode, of which 1.2 are the fit's, and 15.6 to decode. The first codec took 18.3 and 17.9.
The vector arithmetic alone is about 9 by our count. The rest is spills, prefetches and the CRC.

Times are in µs for one end of one strip of `wave`, on an EPYC that has only AVX2. Cold is 32 processes with 24 histories each: the range of four runs in turn. Hot is one stream, at best.

| Encoding; decoding is within 10% | Cold | Hot |
|---|---|--:|
| A bare loop over the bytes of depth 8 | 64 to 70 | 5 |
| **Depth 8** | 75 to 80 | 27 |
| **Depth 6** | 55 to 60 | 24 |
| Depth 12 | 117 to 123 | 32 |
| d20d084, with depth 7 | 68 to 88 | 29 |
| Depth 8, without fused multiply-adds | 73 to 88 | 28 |
| Depth 8, with constants left to the compiler | 71 to 88 | 26 |

So the cold codec is at 85% of what the memory allows, and a strip of history costs 10 µs. Only fewer bytes can make it faster, which is why the encoder chooses the depth.
On a busy Xeon with a large cache, 96 histories at depth 8 took 27 to 29 µs under AVX-512 and 39 to 40 under AVX2. The first codec took 27 to 33, and 40 to 44.

## In a job

`HALYARD_COMPRESS=on bench/hosts 0 16 2 4 halyard bench halo --data wave` on 32 such EPYC cores: four ranks on every two. Each series ran in turn on one machine, three or four times. Every byte was checked.

| Series | | A rank's processor time for a step, µs | Of d20d084's | In the codec | Ratio |
|---|---|---|--:|--:|--:|
| 1,000 steps | d20d084 | 2,143 (1,966 to 2,197) | | 1,034 | 2.95 |
| | This codec, keeping 8 strips | 1,275 (1,210 to 1,315) | 0.60 | 682 | 3.47 |
| 2,000 steps | d20d084 | 1,920 (1,890 to 1,940) | | 909 | 2.97 |
| | The first codec, with [fewer passes](fewer-passes.md) around it | 1,403 (1,343 to 1,502) | 0.73 | 754 | 2.97 |
| | This codec in its place, keeping 8 strips | 1,309 (1,299 to 1,344) | 0.68 | 669 | 3.49 |
| 2,000 steps | d20d084 | 1,931 (1,907 to 1,989) | | 915 | 2.97 |
| | **With the depth judged fairly, so 6 strips** | **1,052 (1,043 to 1,069)** | **0.54** | 515 | 3.46 |

The goal was 0.6. The last row also has the non-temporal stores of that other entry. It made 334 steps a second (311 to 340) against 182.
A job's ratio counts the first strips and the edges' headers, and so **falls 1% short of 3.5**. Eight strips would give 3.49, for about 30% more of the codec's time.

## Each change by itself

Changes of ratio are in the geometric mean of the seven recordings.

| Change | Gain |
|---|---|
| Widths half a doubling wider than our first guess | 3.9% of the ratio |
| Scales that fall slowly | 0.7% |
| Scales that rise at once | 0.1% |
| Pairs only below 10 bits a value, in place of 11 | 0.4% |
| Earlier fits count a tenth, in place of a quarter (an eighth was kept) | 0.2% |
| No flags unless one is set | 0.2% |
| A fit at every fourth strip, in place of every eighth | 4% on the first arrival, and a loss on all others. Not kept. |
| Constants as operands in memory, with prefetches a tile at a time | About 6% of the Xeon's cold time. The constants alone gained nothing on the EPYC. |
| No prediction ahead of the strip, while the rank waits | 6% of a step's processor time with the first codec, since it passed over a slot twice. It is gone. |

## What failed, and wrong guesses

- **The depth, judged from the normal equations.** Samples are weighted by their residuals under the present depth, which flatters it. `elastic` kept 8.7 strips where 6 lose 2%.
  The fit now also solves for two strips fewer, and compares both predictions on samples that neither has seen.
- **Prefetching.** Distances of 2 to 16 rounds, runs of up to 4 KiB, three hints and none at all were alike on the EPYC, within its noise of 15%. The simplest stays.
- **Dropping the scales' quick rise,** since the recordings hardly need it. The first seven strips after each start then went raw.
- **A limit on the scales' fall.** After one strip of noise they took 25 steps to come down. With no limit, a lucky prediction of a standing wave made the next strip all escapes. They now fall half way.
- **Forgetting the samples whenever the codes grew.** A fit to one strip of a standing wave made them grow again, for ever. Only a large jump now starts afresh, and then the older strips are not used at all.
- **Escapes for each vector.** The order of the words would have depended on the size of a vector. They are handled for each line.
- Three predictions from one reading would move 5% fewer bytes at depth 8, and none fewer at 6, by calculation. It was not built.

## What it costs

- The CRC is 5 µs of the 27 hot on the EPYC, and nothing measurable when cold. A hash in registers might be cheaper, but would promise less.
- Noise takes 49 µs to encode and 30 to decode on the Xeon, against 29 and 18 before. `auto` stops trying after eight strips.
- A history starts at its full depth, and takes about 70 steps to come down to 6. The trials of `auto` are shorter, so they see the codec at its dearest.
- Histories reserve twelve strips in place of seven.
- A processor with neither AVX2 nor NEON emulates the vectors and the fused multiply-add. That gives the same bytes, but took 30 ms a strip on the Xeon, where SSE4 took 55 µs before. So `auto` does not compress there.

## Tests

`tests/codec/portability/check` has every instruction set of three builds decode every other's messages: AVX-512, AVX2 and emulated vectors under GCC and under clang, and NEON under emulation.
The test of the portable kernels became one of all the sets, and depth 1 is gone. The test of damaged histories now decodes two strips, since each reads half of the history.
The benchmark's test expects a ratio of 3 to 4, in place of 2.5 to 3.5.
