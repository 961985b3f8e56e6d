# SHOMS did not end on TCP

**Found by** the developers, who had listed it by `1ca4a8b`.

It had been stopped after 250 s at 8 ranks, and nobody knew whether it was slow or stuck (K46). It is slow, and no fix is needed.

It has about 128 tests, each at 22 sizes up to 16 MiB, and many move a buffer one element at a time. With 8 ranks on three busy cores, `shmem_short_p` took
0.11 s for 32 KiB, 0.20 s for 64 KiB and 0.38 s for 128 KiB, each repeated 500 times. At that rate this one test takes hours, and no size stalled.

The whole list, with `HALYARD_PATHS=tcp oshrun -np 8 ./shoms --maxsize 16`, ended with status 0 after 154 s. The larger sizes were not run to the end.
