# A forgotten bind exchanged the wrong array

**Found by** the review of `1ca4a8b`, which wrote the script.

**Closed.** In Python [an exchange takes the array itself](../python.md#a-name-is-fixed-to-one-array), so there is no bind to forget, and a field of `Levels` refuses an exchange that names none.
A program that names no array, and swaps or replaces its own variables with no bind, makes a mistake that no library can see. That is a limit, in every language. The check below read reference counts, and has been deleted.

**Fix, in Python.** An exchange is noted if nothing but the fields refers to any of its arrays, the program held each at an earlier exchange, and it has made another array of that shape since the last one.
If it never asks the field for that array, and such exchanges were the grid's last or outnumber those after them, closing the grid or finalizing raises.

**Cost.** A reference count for each field at each exchange, and a search of the program's variables at the first 20 exchanges of an array that it has let go of.

**Tried.** Raising at the exchange itself. That failed a correct program, which lets go of its array after set-up and asks the field for it later. Raising with no search failed a benchmark,
which exchanges an array that nobody reads.

**Why a swap cannot be caught.** Take two programs with one field, which is bound to `a` for good, and a second array `b`.

| | Even steps | Odd steps |
|---|---|---|
| Wrong | Exchange. `b = stencil(a)`. | Exchange. `a = stencil(b)`, meaning the neighbours' cells to be in `b`'s ghosts. |
| Right | Exchange. `b = stencil(a)`. | Exchange. `a = stencil(b)`, meaning `b`'s ghosts to be zero, as a block-Jacobi smoother does. |

The second exchanges all its fields at each step, as many programs do. The two make the same calls and hold the same bytes at every moment. Whatever fails the first fails the second.
So it is with more levels, or a new array at each step, for as long as the program keeps the bound one. If C or Fortran frees that, the exchange uses freed memory, which the library cannot tell from any other.

**Tests.** `python.ExchangedArrays`.

**Nor can an array that never changes be refused.** A program that replaces its array at each step leaves the bound one constant. But so does a right one with a model among the fields that it exchanges, a benchmark, or a wave that has not yet been fired.
Each makes the same calls on the same bytes. In Fortran the replaced array is freed, and [that is refused](fortran-freed-arrays.md). `known_bug.checkpoint.NewArrayIsNotExchanged` shows the rest.
