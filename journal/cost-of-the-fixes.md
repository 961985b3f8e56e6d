# What the fixes to 0.2.0 cost

3db911ab against c4027c68, on an otherwise idle machine with 32 cores of an AMD EPYC. Each figure is the median of five runs, with their range. The two commits ran in turn.

| | 3db911ab | c4027c68 |
|---|---|---|
| `halyard bench halo -n 8 --seconds 3`, steps a second | 12,294 (10,887 to 14,489) | 11,600 (11,252 to 13,113) |
| The same with `HALYARD_PATHS=tcp` | 2,936 (2,784 to 3,004) | 2,955 (2,874 to 2,997) |
| A save of `tests/store/large_state.c`, 6 ranks of 64 MiB on 3 launchers, in memory | 1.00 s (0.98 to 1.02) | 1.06 s (1.05 to 1.10) |
| The same with `--checkpoint-dir` | 0.98 s (0.97 to 1.01) | 1.06 s (1.05 to 1.07) |
| A new job's first restore from those disks | 0.28 s (0.27 to 0.31) | 2.88 s (2.84 to 2.91) |

The exchange is within the noise. A save takes 6 to 8% longer; the fixes were not timed apart. The restore includes the 2.5 s for which every new job on local disks now waits for spares.
