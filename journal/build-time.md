# Where the build's time went

**The problem.** `make demo` took 16 to 23 CPU-minutes, which is about ten minutes on a laptop's two cores, and the command was 131 MB. The aim was
under 8 CPU-minutes, while the code grew by about half.

Each figure is user plus system time for a fresh build with GCC 12, with a wrapper timing each compiler run. Each is one run, on a machine that was busy with
other builds. The same file's time varied by up to a third between runs, so small differences mean nothing.

| Step | CPU-seconds |
|---|--:|
| At c4cb0f9, by Ninja's log | 940 |
| fmt as a library, `-g1`, JSON behind one small header, CLI11 only in `tools/cli` (919b512) | 526 |
| Precompiled standard headers; the library's code generated once; less optimisation for the launcher and the command line (09e1a12) | 360 |
| The same, once the codec, the grid, checkpoints and spares had been added (71a0fa7) | 544 |
| The launcher and the command line compiled in batches, and only the demo's programs built. This figure includes running the demo, as do the next two (cba90d3). | 444 |
| The same at cbd8f70 | 476 |
| The rest of `tools/` in batches too | 459 |

The command is now 6.8 MB. That margin under 480 s was too thin, and the library's 141 files were the largest part left. So each layer is now compiled
as one file. These figures are for the whole of `make demo`, one run each, with 32 jobs on an otherwise idle machine:

| Step | CPU-seconds | Seconds |
|---|--:|--:|
| Before (869063f) | 629 | 77 |
| Each layer of the library as one file (cc560a4) | 373 | 48 |
| The example too, and 2,000 more lines of code (b0a2060). On a busy machine, with 12 jobs, nearby commits took 436 and 509. | 354 | 54 |

The first is well above the 459 of nearly the same code, so a figure depends on how it is taken, and only those of one table can be compared. The link-time optimisation
of the library, at about 45 s, is now the largest single step. [One event loop](one-event-loop.md) has the library's speed before and after.

## The choices

- **JSON.** nlohmann-json took about 4 s in each of 14 files. The reports only build values, so `tools/common/json.h` hides the library behind a pointer, and
  keeps its brace syntax. Only the reading of `halyard check`'s records still uses it directly. The layer check keeps both it and CLI11 where they are.
- **Code generation.** The library's objects held both link-time and plain code, so each function was optimised twice. Only the tests need the plain code.
  That and the precompiled headers took the library's objects from 191 s to 103 s.
- **Precompiled headers** hide missing includes, and clang-tidy cannot read GCC's. So `make tidy` configures a tree without them, which checks the includes too.
  They are off under a compiler cache, which cannot store such compilations.
- **Batches** (a unity build) gain most where files share large templates. Compiled as one file, `tools/inspect` took 10 s and not 18, and `tools/check` 30 s and not 40.
  The launcher had taken 102 s and the command line 48 s. We put off the library for fear of clashing private names. There were two, and two
  headers of the system that cannot be included together. Its objects went from 235 s to 92 s.
  The batches are on in every build, so that a clash of names shows at once, and not only in a user's.

## Wrong guesses

- That batches hide nothing. They hide a missing include just as precompiled headers do, and in every build. Only `make tidy` finds one.
- That compiling `tools/check/record.cc`, which holds the JSON parser, apart and at `-O1` would save time. It parsed its headers again, and the folder took 62 s and not 43.
- That one precompiled header could serve `-O1` and `-O2` targets. GCC accepts it, and then crashes in an optimisation pass. A source with options of its own is
  now left out of its target's header automatically.
- That a header costs nothing to precompile. Each takes 4 to 8 s, so small targets share one.
- CMake lists the precompiled header among an object library's objects, and the linker then chokes on it. It is filtered out.
