# Finding a program's own mistakes by rehearsal

**The problem.** [An array that is left out](bugs/array-left-out.md) of a checkpoint, or [levels that swap](bugs/swapped-levels.md) through unsaved variables, give a wrong result
only after a restart. The library cannot see either, and its guesses were themselves a source of wrong answers. `halyard run --rehearse` makes the experiment instead.

**The design.** The launcher runs the whole job five times, and is otherwise unchanged. A scratch folder tells each checkpoint object where to stop, and takes a digest of each array at each step.
The restarts are real: the first member saves and dies by `SIGKILL`, so the survivors' handling of errors is rehearsed too.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| When is the state read? | At every step. Symmetric memory is read inside the snapshot's barrier, with no save. | Only at saves. Their steps depend on the clock, and the first step that differs would not be known. |
| Where are the restarts? | At the middle odd and even step, with a save forced there | At the program's own saves. An even interval hides a swap, until a drain saves at an odd step. |
| When is the kill? | At the call that would begin the next save, or at the last step's. See [the bug](bugs/rehearsal-repeats-no-step.md). | Right after the save. No step was then repeated. |
| How many runs? | One for each kind of restart | One for all saves two runs, but could not say which restart had changed a line of output. |
| How many loops? | The first 8 and the last 8 | All. Each restart may repeat every loop before it. |
| An array that is kept by address, and through a pointer | It is compared by its role only | By address too. A correct program's arrays change roles at a restart. |

Those alternatives were rejected by reasoning, and not built.

**The saved state is not enough.** A running sum or an image that is left out never feeds back into what is saved, so every digest agrees. So each line of standard output that the runs with no restart
share must still be printed. Lines that show times would then raise false alarms. Hence the second run saves and pauses for 1.1 s where the third is killed, which makes them differ, and a line
that seems to change is tried three times.

That was not enough. An undisturbed run that crosses the turn of a second prints "1 s", as the paused runs mostly do, while the restarted ones print "0 s". On crowded cores under TSan, 3 of 24 rehearsals
of a correct program were refused so. More trials would only make it rarer. Instead, the first trial's pauses add up to the whole undisturbed run and 2 s more, so no line that times them can stay the same.
Only a rehearsal that suspects a line pays for that.

**What failed.** The first version refused two correct commands of the seismic example:

- With `--crash`, "back at the checkpoint of step 140" was in both undisturbed runs, and not in the third. If a rank fails by itself, only each rank's last line is now compared.
- With `--log-every`, "at step 120, saved step 100" became "saved step 0" after a restart. That was a true change, and a small fault of the example, which now counts the step that it restored.

A difference that is gone by the loop's end, as in the ghost cells of an unsaved scratch level, still fails, with its own message. An iteration that converges hides a real mistake in the same way.

**Cost.** On 4 shared cores, one rehearsal of `halyard-seismic --size 80x40x60 --steps 300` at 4 ranks took 5 s. A real run pays a few tests of a null pointer at each step.
A program whose members cannot meet at a save waits out that barrier in every run, about 10 s for each miss.

If a rank fails by itself in the first run, only each rank's last line of output is compared.
