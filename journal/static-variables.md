# Static variables at the speed of the heap

*The annex is now called the shared data, and the gate the writer guard. The limit of 64 MiB has [since been lifted](cliffs.md#static-variables-past-64-mib).*

## The problem

OpenSHMEM programs put their flags, counters and often their arrays in static variables. Those are private memory, so a put to one went as
frames even on one host: 3,440 steps a second with 27 ranks, against the heap's 30,200.

## The options

| | |
|---|---|
| A ring for the frames | [Built](same-host-writes.md): 2,670 steps a second. |
| `process_vm_writev` | Not built. It has no atomics, and needs the right to debug the target. |
| **Move the variables into the segment** | Chosen: 28,900 (27,400 to 31,000), beside the heap's 28,800 (26,100 to 31,200). |

`halyard_init` copies the pages to the [annex](../src/memory/shared_data.h), a part of the segment's file, and maps that over them. From then
on they are behind the same gate as the heap. Each rank decides for itself, and says so in its segment, so one that could not move its
variables is still reached by frames.

## What makes it hard

- **Another thread** could write between the copy and the swap. So the move comes before the library starts its own threads, with signals
  blocked, and not at all if the program already has one. That rules out a program that has started MPI or an OpenMP team first.
- **A child of `fork`** would share them. Copying in the child is too late, since the parent has run on. So the copy is made just before the
  fork, and swapped in as the child's first act. Handlers that were registered earlier would run inside that pair, so ours are registered
  when the library is loaded. An allocator that is linked into the executable can be earlier still, and such a program is left alone.
- **A writer that cannot be killed.** The heap is taken from it by copying and swapping. Here that could lose another thread's write to a
  lock or a pointer. Instead the same file is mapped privately, which is atomic, and then each page is written to.

## What it costs

A fork copies the variables at once. They cannot have transparent huge pages, and reading an untouched page now takes memory. So variables of
over 64 MiB stay where they are; that limit is a judgement, and these costs were not measured.

`_Fork` and a bare `clone` run no handlers. At first their child shared its parent's variables, and could change them unseen. We had written that down as a
limit, but it is a silent wrong answer. Now the annex is `MADV_DONTFORK`, so such a child crashes instead, and its program needs `HALYARD_SHARE_VARIABLES=off`.
Lifting that advice just for the length of a `fork` would be kinder to other libraries' handlers, but another thread could use the gap. `vfork`, `posix_spawn`
and `system` borrow the parent's memory anyway, and are not affected. The price is that whatever runs in a child before our handler must not touch the program's variables.
The address sanitizer's checks did, in the handler itself, and a test caught that. A handler of a library that was loaded before ours could too.
[Later fixes](bugs/shmem-forks.md) removed most of these cases.
