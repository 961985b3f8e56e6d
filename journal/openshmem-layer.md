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
