# What is left to gain on exact strips

## The problem

With 216 ranks on one machine over TCP, compression made 0.38 to 0.45 of the raw rate, and the aim was 0.55. On real machines an exact wavefield made 1.37 times the rate of bare sockets, and the aim was 1.6.

A profile of four real machines showed cores that were three quarters idle. The codec was 410 µs of a rank's 1,000 for a step: decoding 9.4% of the rank's samples, prediction 9%, encoding 6.9%, the streamed original 2.2%, the CRC 2% and the fit 1.6%.
On Zen 3, which has no AVX-512, the CRC was 18% of the codec.

## Processor time

At depth 6 one end of a strip moves 336 KiB. So 216 ranks move 870 MB of history in a step, which at 68 steps a second is 59 GB/s. That is the machine's bandwidth, so only fewer bytes can meet the first aim.

| Each change by itself | |
|---|---|
| A checksum in the pass, in place of the CRC | The CRC takes 5.5 µs without AVX-512 and 1.4 with it. [The new one](trials/checksum-in-the-pass.patch) costs what the faster CRC does, and is in the figures below. It was taken out again: checkpoints store coded strips, so those of formats 3 and 4 no longer resumed. Only the wire may have it. |
| No checksum at all (only a bound) | 1,669 µs a step against 1,700, with 216 ranks |
| Keeping no original (unsafe: only a bound) | 1,650 µs. Without it a parted history would end the job, so it stays. |
| At most four strips of history | 1,513 µs, and 0.60 ±0.13 of the raw rate, against 0.46 ±0.21. It would meet the aim by sending a fifth more bytes, which is the wrong trade wherever compression is chosen. Not kept. |
| **A history starts at eight strips, and not twelve** | By calculation, a quarter less traffic in a trial and after each restart |
| **A history that grows is refitted at once** | The ratios of seven recordings rose by up to 1.9%, and that of the first arrival, rounded, from 9.6 to 12.3. |

The last was found through the one before. Started at eight strips, `coarse` stayed there, at a ratio of 2.57 in place of 3.05. It did try ten, but was judged before the fit had moved: the two oldest strips seemed to save 0.11 bits, and really save 1.9.
So a history that had once been cut, as in the silence before a wave arrives, hardly ever grew again.

**Together these changes made no step faster on one machine,** since it waits for memory. In three quiet runs with 216 ranks on 32 Zen 3 cores, new over old was 1.01, 1.02 and 1.00, each ±0.04 or less, with 0.5 to 2.6% less processor time.
Compression on over off stayed at 0.45 unsealed, which **misses the aim.** Sealed it is 0.59 to 0.60, but only because raw strips are then slower.

The runs in the table were on a machine whose hypervisor took over a third of the time, hence their errors. The switches are in [trials/codec-switches.patch](trials/codec-switches.patch).

## Do trials cause slow steps?

Some. A trial of raw strips took 22 steps, and a change of 1.4 times in a step's cost forces one every 1,024 steps. Small machines drift by more than that.
This is the share of steps on the slower way, for 32 simulated members in 20 runs of 20,000 steps. The cost drifts by 30% over about 2,000 steps.

| Raw steps take | 1.15 times as long | 1.5 | 2.5 | 0.5 |
|---|--:|--:|--:|--:|
| As it was, with no drift | 0.64% | 0.33% | 0.33% | 0.37% |
| As it was | 1.89% | 1.09% | 1.10% | 0.92% |
| A trial of raw strips ends early too, if it is clearly lost | 1.80% | 0.74% | 0.41% | 0.92% |
| And a rise forces a trial only once it passes the other way's cost | 1.66% | 0.62% | 0.22% | 0.60% |
| **And the first trial is always whole** | 1.67% | 0.66% | 0.28% | 0.60% |

So trials were just frequent enough to reach the 99th percentile, and no longer are. They make a step 1.5 to 2.5 times as long, so they never explained steps of six times the mean.
The first trial stays whole because a job's first steps are slow for other reasons, and a job test counts its 22 steps.

## Predicting from the program's stencil

The receiver holds the cells beside the strip. With the solver's stencil, speeds and damping it can compute all of a cell's next value but the pull of the layers that it cannot see. An ideal coder then needs 1.5 to 1.7 times fewer bytes.

[The trial](trials/stencil-prediction.patch) gives the real codec such a guess for the nearest layers. Each has a history of what its guess missed. The rim, whose neighbours are in other blocks, is predicted in time alone. Every strip was decoded and compared.

| Ratio; µs for each end, hot, on Zen 5 | In time alone | Two layers | Three | All four |
|---|---|---|---|---|
| `shot`, middle | 4.01; 19 | 4.84; 34 | 5.14; 39 | 5.28; 46 |
| `shot`, late | 3.96; 18 | 4.70; 33 | 4.97; 41 | 5.10; 43 |
| `rtm` | 5.12; 18 | 5.80; 32 | 5.98; 39 | 6.06; 44 |
| `coarse` | 2.99; 26 | 3.49; 43 | 3.62; 45 | 3.62; 48 |
| `ormsby`, late | 4.53; 18 | 5.38; 35 | 5.69; 42 | 5.82; 48 |

The four layers of `shot` take 3.5, 4.5, 5.5 and 7.2 bits, where time alone takes 8.1. The gain is 1.2 to 1.3 times, for over twice the time. The ideal also uses each layer's miss to predict the next one's, which would cost more again.
The times leave out the gathering of the rim, and the stencil's five more strips of cold memory hardly show on that machine.

**It lost, by calculation.** On real machines a KB less in each strip saves 55 to 120 µs of a step, by the rates of bare sockets at 4, 20 and 64 KiB. So 3.5 KB save 0.2 to 0.4 ms. The codec would take at least 0.45 ms more on each rank, all of it between a strip's making and its use.
It would also need the program to declare its stencil and coefficients. We did not run it in a job. It could pay behind a slow link, where rounding gains twice as much.
