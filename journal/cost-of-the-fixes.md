# What the fixes to 0.2.0 cost

3db911ab against 73b8f1f7, on an otherwise idle machine with 32 cores of an AMD EPYC. Each figure is the median of five runs, with their range. The two commits ran in turn.

| | 3db911ab | 73b8f1f7 |
|---|---|---|
| `halyard bench halo -n 8 --seconds 3`, steps a second | 13,562 (11,692 to 17,507) | 14,484 (11,493 to 17,627) |
| The same with `HALYARD_PATHS=tcp` | 3,145 (3,130 to 3,592) | 3,283 (3,055 to 3,377) |
| A save of `tests/store/large_state.c`, 6 ranks of 64 MiB on 3 launchers, in memory | 0.80 s (0.79 to 0.96) | 0.87 s (0.80 to 0.91) |
| The same, tracked, with a sixteenth changed | 0.46 s (0.40 to 0.50) | 0.42 s (0.39 to 0.50) |
| The first, with `--checkpoint-dir` | 0.83 s (0.72 to 0.90) | 0.86 s (0.71 to 0.98) |
| The same on one launcher | 0.31 s (0.29 to 0.35) | 0.47 s (0.42 to 0.50) |
| A new job's first restore from the three disks | 0.25 s (0.23 to 0.27) | 2.87 s (2.82 to 2.93) |

The exchange and the saves to memory are within the noise. So is a save to three disks in this run, but timings of c4027c68 and 3256ff1a gave 8% and a third more. The fixes were not timed apart.
A job on one host reads each file back, since it has no shards. The restore includes the 2.5 s for which every new job on local disks waits for spares.
