# A Devito operator's last bits can differ from those with MPI

**Closed as [a limit](../../docs/devito.md#what-to-know). Found by** a model tester of the clients, with `devito-complex-operator-has-other-bits`.

**How it shows.** With no fault, a complex operator's values differ by up to 1.3e-7 inside `checkpointed`. With `DEVITO_SAFE_MATH=1` they are the same. A restart changes no bit in either case.

**Cause.** Devito compiles with `-ffast-math`, which lets the compiler choose the order of a sum. Its choice depends on the code around the sum, which the module changes.

**What was tried.** We took our changes out of the time loop one by one, for seven operators. These are the values that differ at one of two ranks, for the three in which any did. All are `complex64`.

| The kernel | 2-D, order 4 | 3-D, order 4 | 2-D, order 2 |
|---|--:|--:|--:|
| As it is | 65 | 0 | 0 |
| No early return after an exchange | 68 | 302 | 0 |
| No `continue` or `break` before a step | 65 | 378 | 34 |
| Neither | 0 | 302 | 0 |
| Devito's own loop, with only the exchange routines changed | 0 | 302 | 0 |

So each cure for one operator spoils another. Adding a compiler flag cannot help, since Devito's own binary lacks it. Only running that binary unchanged could, and it has no place at which to save.
Calling it for one step at a time would keep its bits, but also its exchanges over MPI, which are what the module replaces. Turning safe mathematics on for the whole process would change the bits and the speed of the user's other operators.

**Test.** `known_bug.DevitoRoundsOtherwise`.
