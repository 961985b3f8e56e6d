# Deleting recovery in place

Until d20d084, which has the whole old design, survivors called `halyard_recover` while a replacement repeated the set-up alone and joined them.
Once [every rank starts again](restarts.md), none of that runs. This entry says what went, what stayed, and why.

## What went

| Layer | Lines removed | Added | What |
|---|--:|--:|---|
| `collective` | 2,262 | 298 | The rounds of a recovery; the numbering of like groups that were made alone; the words that a destroyed group or an ended loop left behind; the digest of the heap's layout |
| `membership`, `wire`, `detector` | 1,126 | 261 | Joiners, admissions, the barrier that told a joiner it was fenced, hosts split over two machines. The datagram's header fell from 104 bytes to 80. |
| `agent`, `link` | 566 | 123 | Acknowledged failures, and the lists of which thread had been told of which |
| `shmem` | 288 | 55 | Epochs in locks, the pairing of teams, skipped barriers, and the search of the program's imports for a call that recovers |
| The rest | 239 | 110 | |
| In all | 4,481 | 847 | |

A group's id is now a nonce that its members agree on. Its state only ever goes from usable to broken, so it needs no lock, and a halo exchange no longer counts itself in and out of its group.

## Decisions

**A member can still break a group.** A member whose own part of a call fails, as on a full disk, used to request a recovery only to end the others' waits. Resigning instead would end its other groups too, and would tell the
launcher of a crash that did not happen. So one broadcast stays, and cause 7 is now `HALYARD_CAUSE_OWN_ERROR`. `shmem_global_exit` uses it too.

**A cancelled reply fails every later quiet** of that context and rank. Telling each thread once needed a list of threads, and a system call to learn whether one had ended. The cost is in a job without restarts:
if a living rank takes over 100 ms to answer a get just as another fails, a barrier with it fails from then on. A context for each group avoids that.

**A failed quiet still copies what is unsent** ([the bug](bugs/failed-quiet-copies-gigabytes.md)). Dropping it was considered, by reading, and is no simplification. The copies are still needed for the fragments in the window and for control messages.
Dropping adds a cut into a half-sent put, the waking of threads that are queued behind it, and a check in every later operation, or a fence would be broken. On the default context it would also end the groups that have lost nobody.

**Heaps may differ in size,** since a spare may have less memory. An allocation now reduces "who has no room", where it compared the sizes. That alone would have been wrong: the allocator took the best fit, and whether the gap at the end
fits best depends on the heap's size, so two ranks could have chosen different offsets. That gap is now the last resort.

**OpenSHMEM exits for a restart** through a private call of the core library. Only the core knows whether the launchers will start the ranks again, and it has the flush with a deadline.

**`Identity` keeps its second word,** which is always 0. It is in the handshake, the status page and the launcher's messages, none of which had to change.

**A host can now start with no ranks,** when its own are guests elsewhere. Such a host is nobody's first neighbour.

## What the simulator judges now

It checked that no process acts once its replacement has been admitted. It now checks that none acts once any other takes it to have stopped, which comes earlier. The seven scenarios of replacements have given their places
to others, so each seed of the other 17 keeps its scenario.

[removed-tests](removed-tests.md) lists the tests that went.

## The size of the whole

The aim was that `src`, `tools`, `bindings` and `include`, new features included, would be no larger than the 77,860 lines of d20d084. **It was missed:** they had 81,515 when this table was made.
It sums `git diff -M --numstat d20d084 -- src tools bindings include`, with each file in the first row that names it.

| Part | Files | Removed | Added | Net |
|---|---|--:|--:|--:|
| Tasks | `task_*`, `tasks.*` | 0 | 893 | +893 |
| Relays | `relay/`, `relays.*`, `detours.*` | 0 | 516 | +516 |
| PMIx | `tools/pmix`, `pmix_*`, `open_mpi.*` | 25 | 682 | +657 |
| Devito | `*devito*` | 0 | 290 | +290 |
| Whole fields, and resuming on other ranks | `whole_field.*`, `npy.*`, `recut.*`, `value_type.*`, `export.cc` | 0 | 1,113 | +1,113 |
| Listing, verifying and upgrading files | the rest of `tools/files`, `old_files.*`, `inventory.*`, `cli/checkpoint.cc` | 0 | 1,197 | +1,197 |
| The host file | `hostfile/` | 0 | 944 | +944 |
| Metrics | `*metrics*` | 0 | 386 | +386 |
| Rehearsal | `*rehearsal*` | 0 | 774 | +774 |
| Speed: the codec, collective calls, and saves | `src/codec`, `ring.*`, `pipe.*`, `tree*`, `reductions.cc`, `program_boxes.h`, `field_codec.*`, `tracked_memory.*` | 1,187 | 2,122 | +935 |
| **New features** |  | 1,212 | 8,917 | +7,705 |
| Checkpoints in the ranks, and their files | `src/checkpoint`, `src/archive`, `src/bootstrap` | 7,580 | 4,581 | -2,999 |
| The rest of the library | `src`, `include` | 6,357 | 3,421 | -2,936 |
| Python and Fortran | `bindings` | 3,070 | 1,958 | -1,112 |
| The hosts' store | `launcher/store`, `record/catalog*` | 0 | 3,964 | +3,964 |
| The record and its planner | `launcher/record`, `launcher/placement*` | 1,689 | 2,765 | +1,076 |
| The rest of the launcher | `tools/launcher` | 9,609 | 7,154 | -2,455 |
| The other tools | `tools` | 626 | 1,038 | +412 |
| **Recovery's redesign, with all that is in shared files** |  | 28,931 | 24,881 | -4,050 |
| **In all** |  | 30,143 | 33,798 | +3,655 |

Whole files are assigned, and the assignment is model-labelled. A feature's lines in a file that has other uses, such as its options, its calls and their bindings, count against the redesign. So do the work for 10,000 hosts, most fixes,
the speed work in `halo` and `agent`, and the rewriting of Fortran's typed calls. A file that moved and changed by more than half counts as removed and added, so trust the last column most.

The redesign had been estimated to save 7,000 to 9,000 lines. The library and its bindings did shrink by about 7,000. But the launcher grew, since it now has the store.

### Looking for the rest

| Search | Found |
|---|---|
| Runs of five lines of one shape, and functions with alike words | Mostly tables of thresholds, and mirror images such as pack and unpack. Sharing the listing of `/proc`, the host's name, the parsing of a time and the flag `--json` saved 50 lines. |
| Names in headers that nothing uses | One accessor |
| Leftovers of recovery in place, by reading parts of `tools/check`, `tools/inspect`, `agent` and `collective` | Old words for code that `halyard_rejoin` needs, and the second word of `Identity`, whose removal would change the wire |
| Wrappers that one list could give | OpenSHMEM's already come from one, and Python's declarations from the header. Those of `api` differ in their checks. |

**A try that failed.** Many of the C functions that Fortran declares have the same signature, so 26 were declared as `procedure(takes_handle), bind(c, name=...)` and the like. That saved 52 lines and compiled with no error.
Comparing the assembly showed that gfortran 12 then passed the handle **by reference** in the second of `halyard_barrier`'s two calls, though the dummy has `value`. So each function keeps its own interface.

We read about a tenth of the code for this, and saw no way to remove thousands of lines but to remove features.
