# The seismic example's kernel, regions and set-up

## The problem

On 216 two-core machines the example made 52 steps a second, and the exchange alone 110. Two imitated hosts, with four ranks on two cores each, showed the same
over TCP: 187 against 369. The stencil had 65% of the samples, or 1.14 ms for each rank and step. The comparison is also uneven: with the sponge, that run's blocks
are 68 x 68 x 72 cells and not 64³, which is 1.27 times the cells and 1.17 times the strips.

## The roofline

A cell takes about 42 operations. None may be fused, or the checksums would change. Two 512-bit ports need 1.3 cycles for them, which is 340,000 cycles for 64³ cells.
A step also moves 18 bytes for each cell: both levels and the speeds in, and one level out. No block stays in a core's own cache.

These are µs for 64³ cells on one core of a busy Xeon, as the median of 120 steps. Repeats differed by up to 40%, so only large gaps count. [A patch](trials/stencil-variants.patch) has the code.

| | Two blocks in turn | Sixty, from memory |
|---|--:|--:|
| The old kernel, in seven boxes | 940 | 1,146 |
| The old kernel, in one | 597 | 683 |
| 16 lanes, in seven boxes | 765 | 1,056 |
| The same, with slabs 16 thick | 588 | 928 |
| 16 lanes, in one box | 456 | 584 |
| **The same, with no division outside the sponge** | 388 | 472 |
| Only streaming the arrays | 180 | 319 |

Huge pages, two or four planes at once, and tiles of eight rows gained nothing clear. Loading 8 lanes through `memcpy` was fifteen times slower with GCC 12.

## Whole steps

Sixteen imitated hosts on a quiet 32-core EPYC that has only AVX2, three runs in turn with d20d084. The checksums agree. [A patch](trials/solver-timing.patch) has the switches.

    HALYARD_COMPRESS=on bench/hosts 0 16 2 4 halyard run -- halyard-seismic --size 224x224x240 --noise-sources 640 --steps 600 --time-from 200 --no-checkpoints

| | Steps a second |
|---|---|
| d20d084, whose exchange alone makes 174 to 192 | 108, 103, 107 |
| **Now,** when the exchange alone makes 263 to 297 | 123, 119, 123 |
| With the old regions | 102, 104, 110 |
| With slabs 16 thick | 98, 102, 106 |
| The same code again, which shows the noise | 113, 115, 124 |
| Always dividing | 113, 117, 123 |
| With arrays half a cache line out | 108, 116, 120 |
| With the next plane prefetched | 113, 115, 124 |
| `--blocks 0x0x1`, for rows of 288 cells | 96, 103, 108 |
| `--blocks 0x0x2` | 92, 96, 99 |
| `--exchange-every 2` | 90, 89, 91 |

**The goal of 0.75 of the exchange is missed: it is 0.42 here.** Only the single sweep gains beyond the noise. We had guessed that arithmetic was the limit. But the 64 ranks move about
390 MB in the 4.8 ms that a step takes beyond its exchange, or 80 GB/s, so we infer that this machine's memory is. More would need fewer bytes, such as a table of speeds.

On the busy Xeon, which has AVX-512 and a cache that holds all the blocks, the gain is larger. Two imitated hosts over TCP with `--size 88x88x96`, in turn on one library, made 294, 284, 277 with the old example, 416, 410, 393 with the new, and 623, 678, 635 with the exchange alone.

## The choice

`halyard_grid_vector_regions` cuts no row into short parts. The example asks for 64 cells, so a small block with a neighbour along z is swept once, after the exchange. It gives up the overlap,
which [the model](lock-step.md) values at less than its cost.

The default decomposition stays, so checkpoints open as before. Longer rows cost more in surface than they save. Cuts at multiples of a vector cannot help in lock-step, since the longest block keeps as many vectors.

## The set-up

A rank computed its columns to the model's full depth, made a group that was the whole job, and reduced twice. These are rank 0's processor ms, with 128 ranks on 32 cores and
`--size 224x224x512 --noise-sources 11520`, in the same three runs.

| | d20d084 | Now |
|---|--:|--:|
| Reductions | 0.5 | 0.2 to 0.3 |
| The group | 1.1 to 1.4 | none |
| The speeds and the arrays | 15.0 to 15.6 | 6.6 to 7.6 |
| *Wall time from the init to the restore* | 79 to 89 | 50 to 52 |

Still growing with the job: `halyard_grid_create` places every rank, which took 10 to 17 ms for 1,152 ranks at 36 to a host; the commit makes several rounds over the tree; and with `--model`, every rank
reads the whole file for its digest. That digest is a chain, and saved checkpoints hold it, so the ranks cannot share the work.
