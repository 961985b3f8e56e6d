# Devito

**The problem.** Devito generates one C function with the whole time loop in it. It must call the checkpoint before each step, go on from any step with the same bits, and exchange on the halo object.

## The time loop

Only the last was built.

| | |
|---|---|
| Call `apply` for a few steps at a time | Each call scatters the receivers again, at 0.1 s here, and repeats what Devito has hoisted out of the loop |
| Call the compiled function for a few steps at a time | It still repeats the hoisted work, and `time_m` means something else when time runs backward |
| **Put one callback at the top of the loop** | Chosen. It counts the steps, and answers "go", "skip" or "stop". A resumed run skips to its step, so Devito's own loop rotates the time levels. |

What lies outside the loop [runs again](bugs/devito-wrong-resumptions.md), so an operator that writes a Function there is refused. So is one with state of its own. The first test of `opt="buffering"` was not refused:
its buffer's dimension does not say that it is time, and only its root does.

## Naming a run

Counting the calls of `apply` would restore the wrong shot in a program that skips finished ones after a restart. So a run is named by a digest of the code, and of every array and number that it is given, at every rank.
The price is one pass of SHA-256, and that a set-up which is not repeatable starts again from step 0.

## Which operators

The first interface was `adopt(operator)`. Our own test gave it `solver.op_fwd(False)`, and passed without ever using it: `solver.forward()` asks for `op_fwd(None)`, which is another object. Only a profile showed that.
A user would have had no checkpoints, and no word of it. So it is now a `with` block that covers every operator applied inside it, and the test asserts that steps were seen.

## The halos

A builder in Devito's registry is the intended way in, but every operator would have to be built after it. So the finished operator's tree is changed instead, in a copy. Only the `MPI_Irecv`, `MPI_Isend` and
`MPI_Wait` of `diag2` and `overlap2` are replaced. Devito's own loops pack and unpack, straight in the halo object's buffers, through the two calls that the bindings use in place of a callback.

## Speed

`SPACE_ORDER=8 compare.py 3 112 4000 3 fast`, and `1500 3 400mbit`: the acoustic example, 128³ cells, three namespaces with a core each, strips of 512 KiB, MPICH 5.0.2 over UCX's TCP. The machine's load was 35 to 40
on 32 cores. The times are of a whole `solver.forward()`, and the bits were equal in every run.

| Steps/s | MPICH | Halyard |
|---|---|---|
| No cap, `diag2` | 291, 326, 332 | 242, 272, 284 |
| No cap, `overlap2` | 327, 343, 300 | 246, 222, 283 |
| No cap, `diag2`, with no save | 287, 309, 388 | 296, 251, 322 |
| 1 Gbit/s, `overlap2`; two runs, unpinned, of a second shot | 103, 105 | 157, 156 |
| 400 Mbit/s, `diag2` | 42.5, 41.9, 42.3 | 99.4, 98.0, 98.4 |
| 400 Mbit/s, `overlap2` | 43.3, 43.6, 43.7 | 100.5, 100.8, 99.3 |

**The goal of being no slower on a fast link is missed,** by about 16% with `diag2`, and by about 12% with no save, which is within the spread of the runs. What we found:

- A save costs about 0.25 s here, since the store shares each rank's only core. Any run but a process's first also saves its initial state, for 0.27 s. The digest takes about 0.1 s.
- The middle rank spends 0.47 ms of a 3 ms step in `halyard_halo_start`, and hardly waits. Its strips are received by the agent's thread, on the core that computes, so nothing overlaps. MPI's step took about 2.6 ms.
- Wrong guesses: the trials of compression, two paths to each peer, and ranks that share a core. Removing each left most of the gap.

Not built: Devito sends a halo as wide as the order, which is twice what this stencil reads. Sending half would help on every link, but the true reach would have to be guessed from Devito's internals, and a wrong guess is a wrong answer.
`space_order=(8, 4, 4)` asks Devito for the same, with either carrier.

## Trying it

Devito 4.8.23 and commit e63a638 ran from their sources, with conda-forge's packages. That has only codepy 2025.1, which Devito does not support, so our copy of it was altered in a few lines.
