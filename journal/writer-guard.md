# Fencing a writer on the same host

*The gate is now called the writer guard, and the gatehouse the guard table. To shut out is to revoke, and to withdraw a heap is to make it private.*

This page was written afterwards, from the code and its tests. Only the chosen design was built, so the others have no numbers.

## The problem

A direct store passes through no code of the owner's. A writer can be stopped in the middle of a copy, be declared failed, and wake
up later to finish it, in a buffer that has been reused.

## Options

| | Why not |
|---|---|
| Frames only, which the owner can refuse | [A ninth of the speed](same-host-writes.md) with 27 ranks. |
| The writer looks at a flag before it stores | It can be stopped between the look and the store. |
| Always kill a failed writer | A process that was stopped between puts could never learn that it is out, or say so. |
| Always move the heap to private memory | It cuts off the living writers too. |
| **A gate for each writer, and a kill only if it is caught inside** | Chosen. |

The writer enters its [gate](../src/memory/writer_guard.h), and then looks whether it is closed. The owner closes it, and then looks whether
anyone is inside. One that stays there for 10 ms is killed, and only then is the caller told. A large process takes long to be gone, so
after 20 ms a `membarrier` stands in for that: each of its threads must meet the signal before it runs user code again.

Since then the owner first tries to [cut the writer off with a userfaultfd](bugs/writer-stopped-inside-a-put.md), which kills nobody.
Moving the heap is the last resort. An owner that is out does that, since it may kill nobody. So does one whose kill is refused, and it
cannot go on afterwards.

[The Spin model](../tests/models/writer_guard.pml) fails with any one of six cures taken out. [small-puts.md](small-puts.md) has the cost.

## Wrong guesses

- That the gates need not be closed when the library shuts down. Static variables outlive it, and
  [a stopped writer reached them](attacking-the-code.md#a-second-reading-the-annex-the-cheaper-gate-the-depot-and-the-failed-quiet).
- That a long pause tests the gate. [The victim must wake](fault-checking.md#wrong-guesses) after the verdict and before the launcher kills it.
