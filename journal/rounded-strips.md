# Rounded strips

## The problem

Between small machines a step is a fixed wait and then bytes. A codec that cost nothing would make 1.77 times the rate of bare sockets, and [the exact one](rice-codec.md) is within 8% of the ideal for prediction in time.
To reach twice their rate, bits must go. Only the program can know whether it may lose any, so a field or an edge asks, and no setting does.
[rounded_format.h](../src/codec/rounded_format.h) has the rule and the format.

## The same bits on every route

The rounding depends on the strip alone. The integers are then coded without loss, so a history changes only the length of a message.

| Choice | Why |
|---|---|
| **The receiver rounds whatever arrives as it is** | A strip can arrive by shared memory, raw over TCP, as a section that the codec has declined, or by a second fetch. All four end in one function. A sender that rounded would also have to spare the program's outbox, which keeps its contents. |
| Not a quantum from the history, or feedback of the error | Both are better for the bits spent, and both would make a restart change the answer. |
| **A grid whose shape the library would fit to the hosts refuses rounding** | The result depends on the cuts, so the same command would have given other bits on other machines. We found that only by reading `choose_shape`. `halyard-seismic` asks for the shape that ignores hosts. |
| A process that has made a rounded object votes against [resizing](resizing.md) | For the same reason |
| A strip with a NaN or an infinity travels as it is | Its finite values are still rounded. A marker among the integers would compress fields with masks of NaNs, and was not built. |
| At most 15 bits | The history is then half as large. A prototype with 20 bits made a ratio of 6.4, where the exact codec makes 4.6. |

The benchmark's last word, which says when to stop, does not survive rounding. It travels as sixteen floats, each zero or the wave's amplitude.

## Bytes

Bits for each value at 15 bits, with the best Rice width for each 64, worked out on recordings of `bench/record_strips.c`. Only prediction from earlier strips was built.

| Predicted from | `shot`, middle | `shot`, late | `rtm` | `coarse` |
|---|--:|--:|--:|--:|
| 3 strips | 3.51 | 3.88 | 3.55 | 8.34 |
| 4 | 3.26 | 3.41 | 3.30 | 6.25 |
| **6** | 2.49 | 2.78 | 2.53 | 4.92 |
| **8** | 2.43 | 2.65 | 2.47 | 4.55 |
| 4, and the last 2 residuals | 2.50 | 2.60 | 2.53 | 6.10 |
| 4, and the last 4 residuals | 2.38 | 2.50 | 2.42 | 5.72 |
| 6, and their two neighbours along one axis | 2.33 | 2.64 | 2.37 | 4.62 |
| 6, and their neighbours along two | 2.17 | 2.44 | 2.21 | 4.30 |
| 6, and the residuals of the last two rows | 2.45 | 2.65 | 2.49 | 4.87 |

Residuals of one byte would save no traffic, since they must be written as well as read. Neighbours would save a tenth of 5.5 KB for three times the arithmetic, and need the strip's shape.
The prototype kept four strips and made a ratio of 8.6. The exact codec's fit and its choice of depth serve here too, and mostly settle on six.

| Ratio, by `codec-bench` | `shot`: early | middle | late | `rtm` | `coarse` | `ormsby`: early | late | `wave` |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Exact | 4.0 | 4.4 | 4.2 | 5.5 | 3.0 | 6.5 | 5.1 | 3.5 |
| 15 bits | 12.3 | 11.1 | 11.3 | 11.5 | 6.6 | 11.5 | 11.4 | 12.2 |

These strips were recorded from exact runs. The prototype lost 14% once the rounding fed back into the solver.

## Time

The prototype's coder needed AVX-512's byte compression. This one uses the exact codec's lanes and stack, with four codes joined in each lane. Their unary parts come first, so one conversion to floats finds all four.

The roofline is memory. At depth 6, one end of a 64 KiB strip moves 160 KiB, against the exact codec's 336. The sender also streams the original, 64 KiB, in case it must be fetched again.

| Each change by itself | |
|---|---|
| Two strips predicted from one reading, with the early prediction kept as an integer; codes written four tiles behind their widths | 224 KiB became 160, for 0.1% of the ratio. With 216 ranks over TCP on 32 Zen 3 cores, 1.34 ±0.07 times the steps, and 1,030 µs a step against 1,286. On imitated small hosts, while the hypervisor took two thirds of the time, 0.89 ±0.19. |
| Keeping no original (unsafe: only a bound) | 889 µs against 1,030 in the first of those runs. We kept it: a history that has parted then costs a fetch, and not the job. |
| At most four strips | 945 µs, and a ratio of 9.2. Not kept, since real machines have idle cores and dear bytes. |
| Prefetching three times as far | 1,077 µs. Not kept. |

The switches are in [trials/codec-switches.patch](trials/codec-switches.patch).

## In a job

64 ranks over sealed TCP on 32 quiet Zen 3 cores, with `halyard bench halo --data wave --variant ...` and compression on. Each run took turns between the rows, and each ratio is within 0.05.

| Steps a second, three runs | | µs of processor time for a step | Ratio of bytes |
|---|---|---|--:|
| **15 bits** | 374, 382, 369 | 956 to 990 | 12.1 |
| 15 bits, with one prediction from each reading | 283, 288, 284 | 1,260 to 1,296 | 12.0 |
| Exact | 233, 240, 231 | 1,505 to 1,588 | 3.5 |
| Exact, with compression off | 363, 376, 369 | 978 to 983 | 1 |
| Bare sockets | 605, 626, 615 | 518 to 528 | 1 |

So rounded strips cost no more processor time than raw ones. Over loopback that is all they can gain; the aims are for real machines, which these runs do not measure.
The two rounded rows differ by just what their traffic does, 384 KiB against 512. Keeping the original as integers would save 32 more, and was not built.

## What it does to traces

[The manual](../docs/grid.md#rounded-strips) has the table. The whole gather's error stays near 2^-bits. The error in a faint part is whatever that is beside the faint part: 0.25% in one run, 1% in the prototype's, and 8% in a long one that had all but died away.
