# Thrown inside, returned outside

This page was written afterwards, from the code. The other design was not built, so there are no numbers.

## The problem

`halyard.h` is C, and each call that can fail returns a status. A peer's failure can end any wait, and a wait may lie many calls deep: an
allocation is an agreement, which is a walk of the tree, which is puts and waits. The error must reach the caller with its rank,
incarnation, cause and sentence.

## Options

| | |
|---|---|
| A status returned by every function, as first planned | Each level checks it and passes it on, in the common case too, and a check that is forgotten hides a failure. |
| **An [`Error`](../src/base/error.h) that is thrown, and caught at the boundary** | Chosen. Locks, gates and descriptors are given back by their owners on the way. |

A call's body runs inside [`guarded`](../src/api/boundary.h), which keeps the error for `halyard_last_error` and returns its status.
`std::bad_alloc` and `std::system_error` become `HALYARD_NO_RESOURCES`, and any other standard exception `HALYARD_INTERNAL_ERROR`. A wait is
given an *abort check*: a function that it calls when the membership view changes, and that throws if the change matters to it.

## What followed from it

- A turn of the loop may have no caller to tell. An error there stops the agent, and later transfers and waits throw it again.
- A malformed frame is a type of its own, since it must close one path and fail no call.
- The OpenSHMEM library sees only statuses, as any other user of `halyard.h` does.
- A broken invariant is not thrown. It aborts, in every build.

## What went wrong

Code that throws must leave nothing half done, and nothing in the source marks where it can. A dial threw for want of descriptors
after an atomic had been queued, and [the reply was later written to the caller's stack](attacking-the-code.md).
