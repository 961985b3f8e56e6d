# What the fixes to 0.2.0 cost

3db911ab against 3256ff1a, on an otherwise idle machine with 32 cores of an AMD EPYC. Each figure is the median of five runs, with their range. The two commits ran in turn.

| | 3db911ab | 3256ff1a |
|---|---|---|
| `halyard bench halo -n 8 --seconds 3`, steps a second | 11,561 (11,054 to 16,531) | 13,930 (11,623 to 15,416) |
| The same with `HALYARD_PATHS=tcp` | 3,250 (3,048 to 3,517) | 3,237 (2,916 to 3,770) |
| A save of `tests/store/large_state.c`, 6 ranks of 64 MiB on 3 launchers, in memory | 0.87 s (0.77 to 1.00) | 0.97 s (0.78 to 1.07) |
| The same, tracked, with a sixteenth changed | 0.45 s (0.39 to 0.53) | 0.46 s (0.40 to 0.53) |
| The first, with `--checkpoint-dir` | 0.74 s (0.72 to 0.86) | 0.99 s (0.80 to 1.09) |
| The same on one launcher | 0.33 s (0.29 to 0.39) | 0.52 s (0.45 to 0.64) |
| A new job's first restore from the three disks | 0.23 s (0.22 to 0.29) | 2.90 s (2.87 to 2.93) |

The exchange and the saves to memory are within the noise. A save to three disks takes a third longer; an earlier timing, of c4027c68, gave 8%. The fixes were not timed apart.
A job on one host reads each file back, since it has no shards. The restore includes the 2.5 s for which every new job on local disks waits for spares.
