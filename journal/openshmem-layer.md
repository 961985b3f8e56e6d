# OpenSHMEM on `halyard.h` alone

## 3,600 names from one table

The specification has about 1,800 calls, and each has a profiling name. The options were a generator (Sandia OpenSHMEM uses
m4), or the preprocessor. A generator gives a header that can be read and searched, but it is one more tool and a built
header. We took the preprocessor: `include/halyard/shmem/calls.h` lists each family's signatures once, and the prototypes,
the `pshmem` names, the C++ overloads and the definitions are four ways of expanding it. They cannot disagree, and
`tests/packaging` checks that the exported symbols are exactly the declared ones.

The price is that `grep shmem_long_put` finds nothing. `oshcc -E` shows the prototypes.

`shmem_putmem_signal_nbi` compiles to 16 instructions with g++ 12: it shifts its arguments, makes one call through the GOT,
and branches on the status. All that OpenSHMEM allows and Halyard refuses (a null address with no bytes, a get from a constant)
is looked for only after Halyard has refused, so it costs the common case nothing.

## Active sets are groups

The classic way keeps a collective's state in the caller's `pSync`. That would be a second set of algorithms, which recovery
could not reset, and it goes wrong in the many programs that reuse a `pSync` too early. Instead the first call on a set makes a
Halyard group. The group's key includes where `pSync` lies, since threads may run collectives on one set at once if each has
its own.

Teams have the same trouble: two teams of the same PEs, first used by two threads in different orders. So a team's tag comes
from its parent's tag and the number of splits before it. A replacement cannot know that number, so recovery renumbers the
teams that exist, and their groups are made again when next needed.

## What `shmem_init` costs

`halyard_init`, one `halyard_register` for the executable's writable data, and one small `halyard_alloc`. That data is first
[moved to shared memory](static-variables.md). Constants are not
registered: every PE has the same ones, so a get copies its own. That saves a collective, and a stray put to one is an error
at the sender, not a crash at the target. `SHMEM_TEAM_SHARED` is worked out when first used.

## Ending

**Initializing again** is new in 1.6. PMI-1 has no way to join twice, so `shmem_finalize` frees what the program made and
`halyard_finalize` waits for the process's exit.

**No `shmem_finalize` at all** is wrong by the standard, and common. To treat it as a crash would fail such programs at random,
as one PE leaves while another is still in the last barrier. To finalize silently would hang the job when only one PE returns
early. So PEs that exit with 0 look for each other for a second, on words of their own, and finalize only if all are there.

**`shmem_global_exit`** was at first only `halyard_abort` and `exit`. The others then printed "peer failed" and lost their
buffered files, though the standard asks for a normal exit everywhere. Now the caller leaves a notice with each PE before it
exits, and a PE that sees a failure looks for the notice first. That still failed under ThreadSanitizer, which sleeps for a
second at exit: the launcher's patience ran out before anyone saw the caller go. So the caller also enters `halyard_recover`,
on a thread that nobody waits for, which fails every wait in the job at once.

## Waiting for a plain store

Other libraries spin, so their waits see a store from another thread or through `shmem_ptr`, and programs rely on it. Ours
sleep. Never sleeping would give up what Halyard is for, and looking every 0.5 ms would wake each PE several times in each
step of the main job. So a wait looks every 50 ms, until someone takes a pointer to its PE. [Then it looks more often](waiting.md#stores-that-wake-nobody).

## Wrong guesses

- We thought that the specification's ordering was all that programs need. shmem4py's `testBitwise` does `atomic_xor` and then
  `atomic_fetch` on one word with no fence, and failed in each run on impaired paths, where the fetch overtook. A lossy network
  would do the same, rarely, to a program that has always worked. So a blocking fetching atomic now fences first. We left the
  other forms alone, since a fence before each would hold every later operation behind one lost frame.
- We thought 2 MiB was enough alignment. `shmemalign` in tests-sos asks for 8 MiB, and huge pages go to 1 GiB. Aligning a
  process's own heap to 1 GiB costs only addresses.
- We thought shmem4py would look at `SHMEM_MINOR_VERSION`. It recognizes five vendors by their private macros, and for any other
  defines the 1.5 calls itself. We could have posed as one of the five. Instead `shmem.h` sets shmem4py's own feature macros
  when it is compiled into a Python extension.

## All-to-all

A put to each PE is the least data, but 4,096 PEs would open 8 million pairs of paths to swap a few bytes. Bruck's algorithm
needs 12 peers. Ours uses `dest` as its scratch space, so it needs no symmetric memory of its own, and pays two syncs a round.
Milliseconds for one call with blocks of 1 KiB, from single runs on a 32-core machine whose load average was about 140, so good
only for their order of size:

| PEs | Direct, first call | Direct, later | Relayed, first call | Relayed, later |
|---|---|---|---|---|
| 40, shared memory | 660 | 27 | 367 | 192 |
| 128, shared memory | 3,005 | 37 | 591 | 495 |
| 40, TCP | 188 | 63 | 235 | 126 |
| 128, TCP | 2,386 | 649 | 632 | 551 |

We had guessed that relaying would win from 32 PEs. It wins only on the first call, and in the paths that it does not open. It is
used above 64 PEs, for blocks of up to 1 KiB; both limits want measuring on a quiet cluster.

In that measurement the direct form on 128 PEs over TCP ended in a false eviction, in six runs of six: with everyone dialling
everyone, some first contact took longer than a put is allowed. It now calls `halyard_connect` first, and passed three of three.
A program that writes its own all-to-all out of puts has no such help, and may need a longer first-contact timeout.

## Teams that come and go

Making and destroying 10,000 teams took 22 s, and each took longer than the last: every new group looked through all the groups
that there had ever been. It now asks the world first, and 10,000 take 1.2 s. A few hundred bytes are still kept for each.

## Further rules

| | |
|---|---|
| Speed | On one host, a put is a direct store: `shmem_init` moves the static variables to shared memory. It does not if the process already has a second thread or has called `halyard_init`, if the executable contains `malloc`, if it calls `syscall` or both `fork` and `makecontext`, if it or a library calls `_Fork` or `clone`, or with `HALYARD_SHARE_VARIABLES=off`. A put to one is then a message, and about ten times slower. |
| `fork` | The child gets its own static variables, whose written pages are copied at the fork. It cannot make OpenSHMEM calls, and `shmem_finalize` in it only prints a warning. One made by an instruction of the program's own, by a library's `syscall`, or by `_Fork` in a library that was opened after `shmem_init`, gets none, and crashes when it uses one: set `HALYARD_SHARE_VARIABLES=off`. So must a program that forks on a static stack of its own making, or that applies `mmap` or `madvise` to static variables after `shmem_init`. The heap is always shared with a child. |
| `shmem_ptr` | Works for the heap of a PE on the same host, and for its variables if they were moved, unless `HALYARD_PATHS` leaves out `shm`. `SHMEM_TEAM_SHARED` is those PEs. But if any of them has a `ulimit -v` of less than 32 GiB for each, or cannot map another, that team is only the caller. `shmem_init` settles which it is. After a restart with guests, hosts can have teams of different sizes: a program that needs equal ones must run with `--max-guests 0`. |
| Waiting for a plain store | A store from another thread or through `shmem_ptr` wakes nobody. A sleeping `shmem_wait_until` sees it within 50 ms. Once anyone has called `shmem_ptr` for its PE, it takes a 32nd of the time waited, from 0.5 ms up to that. Only then does `shmem_signal_wait_until` look for one. |
| Collectives | Logarithmically many steps and peers. `alltoall` and `alltoalls` put to each PE instead if the team has at most 64, or a block is over 1 KiB. A reduction gives each PE the same bits. |
| `shmem_global_exit` | Every PE flushes its C streams, whatever it is doing. One whose call it fails also runs its exit handlers. The rest are killed after a second, or end themselves after three. |

## Other people's programs

These ran on an early build of version 0.1, with `oshcc` and `oshrun`.

The first three ran at 2 and at 7 ranks, in four ways: on shared memory, on TCP, and on each of those with
`HALYARD_IMPAIR=drop=0.01,dup=0.01,jitter=200us,reset=0.0005,seed=7`.

## tests-sos

[openshmem-org/tests-sos](https://github.com/openshmem-org/tests-sos) at `ca9cb12`. The counts are the same in all eight runs.

| Programs | Pass |
|---|---|
| The C tests in `unit` | 123 of 123 |
| The C tests in `spec-example`; the two that also use MPI were built with MPICH | 20 of 20 |
| Those of `unit` that have a form for the deprecated calls, in that form | 14 of 14 |
| `rma_coverage` through the profiling names, and `query_thread` with threads | 2 of 2 |
| The C++ tests in `unit` | 19 of 19 |
| `apps` | 3 of 3 |

- No C test in `unit` or `spec-example` rests on a vendor's extension. We did not run the `shmemx` folder, which does, nor the
  four Fortran tests, whose interface left the standard in 1.5.
- `spam` makes hundreds of thousands of round trips. At 7 ranks on impaired paths and a loaded machine, it takes up to 510 s.

## The specification's examples

All 46 whole programs that are not examples of mistakes or of profiling end as they should. The two that use MPI were built with MPICH,
and the fence and quiet examples, which write to PE 2, ran at 3 ranks and not at 2.

## shmem4py

[mpi4py/shmem4py](https://github.com/mpi4py/shmem4py) at `39ce71b` builds with no patch. It passes all of its 110 tests, and skips
none, on shared memory and on TCP.

On impaired paths it fails. Four places in `test_sync.py` put twice to one word with no fence between, and expect the second
value. [Neither OpenSHMEM nor Halyard promises that](../docs/semantics.md#not-promised). With a fence in those places, all 110 pass there too.

## Other suites and programs

These ran on shared memory and on TCP, unimpaired, at 2 and at 7 ranks, or at the nearest size that they allow.

| Suite | Commit | Pass | The rest |
|---|---|---|---|
| [tests-uh](https://github.com/openshmem-org/tests-uh), the C feature tests | `15d685d` | 19 of 19 | |
| [SHMEMVV](https://github.com/michael-beebe/shmemvv) | `bbffee8` | 139 of 142 | One demands version 1.5. The two C11 `sync` tests fetch a PE's result before it has stored it, and pass with a barrier there. |
| [tests-mellanox](https://github.com/openshmem-org/tests-mellanox), its quick form, without `analysis` and `mix` | `8a615c3` | 179 of 180 | One wants NULL from `shmemalign(0, 100)`, which the standard leaves undefined. |
| [tests-cray](https://github.com/openshmem-org/tests-cray), C and C++, without Cray's atomics on `short` and its `put_nb` | `fca777b` | 38 of 39 | One wants memory that is aligned to 63. With 8 ranks on 4 cores `shmem_finc_cswap` also failed 2 runs in 150: it expects swaps in the order of their tickets, with nothing to order them. |
| [openshmem-examples](https://github.com/openshmem-org/openshmem-examples), in C, at 4 ranks | `4c742d5` | 72 of 72 | |
| [Parallel Research Kernels](https://github.com/ParRes/Kernels) | `04248b66` | 3 of 4 | `transpose_a2a` gives `shmem_alltoall` memory from `malloc`, and is told so. |
| [ISx](https://github.com/ParRes/ISx) | `d31936a` | 3 of 3 | |
| [bale](https://github.com/jdevinney/bale)'s applications | `1b8f673` | 9 of 9 | |
| [GUPS](https://github.com/openshmem-org/gups-shmem), [NAS IS](https://github.com/openshmem-org/openshmem-npbs), and SSCA1 from [OSB](https://github.com/ornl-languages/osb) | `3558ffa`, `0028e8d`, `39cfcad` | 3 of 3 | |
| Graph500 from OSB, at scale 14, on shared memory only | `39cfcad` | 1 of 1 | Its own functions had to be renamed, since OpenSHMEM 1.5 took their names. |
| SHOMS from OSB, built for `start_pes` | `39cfcad` | 1 of 1 | At 8 ranks on TCP it needs a small `--maxsize`: [its full run would take many hours](bugs/shoms-on-tcp.md). Built for `shmem_init`, it makes calls after `shmem_finalize`, and is told so. |
| The OSU benchmarks, 5.3, on the heap and on globals | | 13 of 13 | |
| [shmembench](https://github.com/michael-beebe/shmembench) | `60859ca` | 28 of 28 | |
| `shmem_perf_suite` from tests-sos | `ca9cb12` | 14 of 14 | |

The examples and the last four rows have few checks of their own, so they show little more than that each program runs to its end.
