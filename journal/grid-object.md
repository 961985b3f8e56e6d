# The grid object

Two seismic codes that were ported to the halo object gave the right bits, and still had to do all their own geometry and packing. The
library also knew nothing about the bytes, so it could not compress them. The grid object takes the program's arrays instead.

## The interface

| Question | Options | Choice |
|---|---|---|
| One call or several? | One call with every field; or create, add and commit | Several. A program cannot allocate until it knows its block, and Fortran and Python must pass arrays one at a time. Only the commit communicates, so a replacement repeats all of it alone. |
| Rotating time levels | Pass the arrays at each start; register every level; bind | Bind. Registering each level as a field would split one quantity's compression history over two or three. Passing arrays at each start is safer against a forgotten bind, but then the grid has no arrays to give to a checkpoint. |
| A subset of the fields | A bit mask; a list | A list, so that there is no limit of 64 |
| The element's type | `halyard_datatype`; a new enumeration | A new one, numbered from 101. Zero is `HALYARD_INT32`, so a forgotten type on an array of doubles would have exchanged the wrong bytes with no error. |
| Corners | Exchange one axis after another; send to all 26 neighbours | All 26. Three rounds cannot be one start and one wait, so they cannot overlap with computing. The price is that cells beyond an open end are never copied from a neighbour, as some MPI codes do by accident. |
| Edges of the halo object | One for each direction; one for each neighbour | One for each neighbour. On a periodic 2 x 2 x 2 grid that is 7 puts for a box stencil, not 26. A member that is its own neighbour copies within its array. |
| A Fortran array that is longer than needed | Assume that the padding is at the end; refuse | Refuse, unless it comes with `lower_bounds`. An assumed-type dummy loses its bounds, so `u(-1:n+2)` with one ghost cell would have been off by one. |

The members compare one digest at the commit. Only if it differs do they go through the properties one by one, to name the first that
differs. Comparing the strips' sizes, as the halo object does, is not enough: floats and 32-bit integers have the same size, and so do two
fields that were added in the other order.

The decomposition takes the eight shapes with the least surface, places each on the hosts, and keeps the one that sends least between them.
Faces are weighted by their area, which `halyard_grid_propose` cannot do. For 4,096 members that takes under 20 ms.

## Packing

Each box becomes at most three loops around a run of adjacent bytes, worked out at the commit. Runs under 128 bytes are copied by one of 13
inline kernels, since a face across the contiguous axis is thousands of runs of 4 to 32 bytes.

`bench/grid_packing.cc` times whole exchanges in turn against the halo object with packing by hand, whose sizes are all compile-time constants at
`-O3`. Every cell is rewritten before each exchange, and every ghost cell checked. The table has the grid's time over the hand's, as the range of
three runs on an idle 32-core machine, through shared memory. On 27 ranks both send six puts. On 8 the grid merges them into three.

| Block and ghost width | By hand, 27 ranks, µs | 27 ranks, at a9e7663 | 27 ranks, with prefetch (78b64ec) | 8 ranks, with prefetch |
|---|---|---|---|---|
| 64³ floats, 4 | 258 to 419 | 0.93 to 0.98 | 0.91 to 0.95 | 0.87 to 0.92 |
| three such fields | 1,890 to 2,230 | 0.87 to 0.90 | 0.84 to 0.85 | 0.87 to 0.94 |
| 160³ floats, 4 | 5,830 to 7,170 | 0.81 to 0.93 | 0.84 to 0.89 | 0.88 to 0.90 |
| 40³ floats, 3 | 77 to 92 | 0.80 to 0.83 | 0.75 to 0.81 | 0.78 to 0.92 |
| 64³ doubles, 1 | 154 to 255 | 0.85 to 0.94 | 0.89 to 0.92 | 0.86 to 0.89 |
| 32³ floats, 1 | 16 to 19 | 1.04 to 1.06 | 0.98 to 1.00 | 0.89 to 0.95 |
| 12³ doubles, 1 | 7.7 to 9.0 | 1.09 to 1.10 | **1.06 to 1.11** | 0.76 to 0.84 |

Prefetching the next plane helps the faces whose runs are one cell long, and is otherwise within the noise. With strips of 1 KiB the grid is
still slower, by 0.6 to 0.9 µs an exchange.

**A wrong start.** The first rival packed each row with a `memcpy` of constant size, through a lambda, and the grid beat it by up to 40% on 8 ranks.
That flattered the grid. Plain loops on `restrict` pointers closed most of that gap, and they are the rival above.

## Wider ghosts, exchanged every second step

`halyard-seismic --exchange-every 2` exchanges 8 cells in place of 4, and computes the first 4 ghost cells itself for the step between. The
checksum is the same, also after a rollback to an odd step, because a ghost cell goes through the same arithmetic as its owner's copy.

It halves the number of waits, and pays three times:

- The redundant slabs are 38% of a 64³ block, at every second step.
- A star stencil applied twice reads diagonal cells, so there are 18 neighbours. The 12 edges add 25% to the bytes. Only a quarter of each
  edge is read, but a field has one width for faces and edges alike.
- Compression predicts from strips that are two steps apart.

On one machine, where a wait costs little, it loses. These are 27 ranks with 64³ blocks in a model full of waves, six runs each in turn, half at each
of the two commits above:

| | Steps a second |
|---|---|
| The grid object, at every step | 561 to 693, median 634 |
| The same solver on MPICH (`bench/seismic_mpi.cc`) | 618 to 701, median 660 |
| The grid object, at every second step | 327 to 405, median 375 |

    halyard run -n 27 -- halyard-seismic --size 144x144x144 --noise-sources 300 --steps 1200 --time-from 200 --no-checkpoints

We expected it to win once a wait costs a millisecond, and it did not. These are 8 ranks with the same blocks, over TCP in `bench/box`, at 6785bad.
Each figure is the range of three runs in turn, and all have the same checksum.

| Steps a second | Every step | Every second step | MPICH |
|---|---|---|---|
| 0.25 ms each way, no compression | 1,081 to 1,217 | 694 to 960 | 954 to 1,100 |
| 1 ms each way, no compression | 642 to 685 | 601 to 654 | 588 to 639 |
| 1 ms each way and 2 Gbit/s in all, `HALYARD_COMPRESS=on` | 461 to 526 | 261 to 267 | 137 |
| *KiB on the interface for each step, raw and compressed* | 1,547 and 460 | 1,738 and 810 | |

    DELAY_US=1000 RATE_MBIT=2000 HALYARD_PATHS=tcp HALYARD_COMPRESS=on bench/box 12 halyard run -n 8 -- halyard-seismic \
        --size 80x80x80 --noise-sources 60 --steps 1000 --time-from 400 --no-checkpoints

The ordinary step already hides part of the delay behind its interior. And where the link is the limit, skipping a step spoils the prediction: the
ratio falls from 3.4 to 2.1. Three quarters of this small grid is absorbing sponge, where waves are weak, so expect lower ratios from a large model.
The default stays at every step. The option remains for those with longer delays or smaller blocks, which we did not measure.

## The MPI twin

Its first version waited in `MPI_Waitsome`, which only spins. With 8 ranks on 4 cores it did not finish 500 steps in 12 s, and it would have been an
easy rival on machines with more ranks than cores. It now polls and yields, and made 195 to 320 steps a second there, on a busy machine. Raising UCX's
rendezvous threshold and segment size gave the higher figures.
