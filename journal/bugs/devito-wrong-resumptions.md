# Devito resumed another run's state, or resumed with other bits

**Found by** a model tester of 3db911ab's Python package.

| Script | Cause | Fix |
|---|---|---|
| `devito-run-restores-another-runs-checkpoint` | A `dt` that was an array with no axes was left out of the run's name. | Every symbol's value is part of it. |
| `devito-resumed-elastic-shot-has-other-traces`, and the first case of `devito-accepts-operators-that-it-resumes-wrongly` | What precedes the time loop, such as a sum or a hoisted exchange, ran on the restored state. | The state is restored from inside the kernel, as the loop begins. |
| The second case | An `Array` with no time axis carried state, and was not saved. | One that the loop writes is refused if it has a value before the loop. |
| `devito-array-that-the-loop-fills-is-lost`, from a model tester of that fix | An `Array` that only the loop fills, at every tenth step, passed that rule. | Every `Array` that the program's equations write in the loop is refused. Only Devito's own temporaries are known to be filled anew at each step. |
| `devito-restart-hangs-on-the-compilers-lock` | The compiler's lock is a file, which outlives a killed rank. | The kernel is compiled under a `flock`. Its holder knows that such a file is stale. |
| `devito-restart-hangs-on-the-lock-of-a-builtin`, from a model tester of that fix | So it was for every other operator. | Once the module is imported, all are compiled so. The `flock`'s file says whether its holder died, since another program may rightly hold Devito's. |
| `devito-resumes-with-a-stale-halo-of-a-read-wavefield`, from the same | A step counted on halos that the step before had filled, of a Function that is only read, and so not saved. | The steps that a restart passes over still make those exchanges. If one cannot be made alone, its Function is saved. |
| None: a restart began at step 0 | Devito does not initialise padding, or the halos between ranks, which were part of the name. | Both are left out. |
| None: `norm` raised inside `checkpointed` | Its operator loops over time, and sums into a symbol. | Devito's own functions run without checkpoints. |

**Tests.** `devito.Operators`. It, `devito.Examples` and `devito.LostHost` pass with Devito 4.8.23, an unaltered codepy of 2023, and MPICH 5.0.2.
