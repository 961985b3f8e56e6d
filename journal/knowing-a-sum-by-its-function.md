# How is a saved sum known to be of the same function?

**The problem.** `Shots` knew a sum by its array arguments. But a replayed sum leads to the very model that the first job had next, so those always match. A job with more iterations in each frequency band took the next band's sums, and ended with 0.
The band can reach a shot through `partial`, a default, a closure, a global, an attribute, or data that is filtered in place. Beside it lie things that differ in every right job: clocks, counters, caches, scratch arrays, and a rank's block on other hosts.

| Option | Outcome |
|---|---|
| Digest the function's name and `partial`'s arguments | It misses seven of the ten ways in `python.OtherFunctions`, by reading |
| Digest all that the function can reach | The inversion example's own scratch arrays differ in a replay, so it would be refused |
| Compute the last saved sum again | Bands of 5 and of 7 iterations agree at sum 9, and differ at 5 and 6 |
| Compute one round again where a digest differs | One round proves nothing of a batch of other shots. On other hosts its last bits may rightly differ, and shots would run at a step that the checkpoint has passed. |
| Drop the records from the first difference on, and compute | A declared file would keep the dropped sums' lines, and a wrong doubt would lose a week's work in silence |
| **Compare what the work changes between sums** | Chosen. Only this one was built. |

**The rule.** A replay repeats the work but not the shots. So the function's reach is digested before and after each sum, by name.

- What a shot has ever changed is scratch, and is left out.
- What the work changes must change before the same sums in both jobs. That alone tells the bands apart.
- Its value must be equal too, if all ranks have the same one. A clock or a block differs between ranks, so only its changes count.
- Code, defaults and bound arguments must be equal in the same way.
- What only the set-up assigns is not compared. As for any checkpoint, the command, the inputs and the `description` speak for it. Comparing it would refuse a start time, a block's shape, or a count of iterations that a shot prints.

A difference is refused, and the message names the variable. `HALYARD_SAME_WORK` waives the values but not the changes, since it is the usual way to give more iterations on the command line.
A restart compares nothing, since it runs the same program. So the record has the job's number, which keeps the check alive if a later job is killed in its replay. Records of 0.3.0 have no marks, and are taken as before.

The walk enters only the program's own code: the function's package, and any that is not installed. In an inversion with Devito's acoustic solver, run from Devito's sources, it entered Devito too, and took 0.5 to 3.7 s for 45,000 names.
So a package of over 100 modules counts as a library. That leaves 270 names and 2 ms.

**What it cannot see.** A library's object, but for its replacement and the arrays that it holds directly. A file that the work changes between sums. A change of a few cells in large data.
And an edited constant of the set-up, even if the shot works its band out from that: `known_bug.shot-picks-its-band-by-an-edited-constant`. A right twin prints that constant, or stops at it for a test. Only computing the sums again would tell them apart.
A job of one rank cannot tell a clock from a parameter, so it needs `HALYARD_SAME_WORK` if the work sets a clock that a shot reads.

## What a tester broke

A model tested the first version, c3870ddc. Each script is in [`tests/open`](../tests/open/README.md).

| Script | How it showed | Fix |
|---|---|---|
| `band-that-marks-miss-replays-other-sums` | A band passed unseen in Devito's `src.data`, a SciPy matrix, a `deque`, a module that the shot imports, a new attribute, or a long dict of which the shot sets another entry | A library's object shows its arrays, and a dict of up to 256 entries has a name for each. A name that comes or goes counts, unless a shot has made it. |
| `each-sum-reads-all-the-data-twice` | 5 to 8 s a sum beside 200,000 dicts, and seconds beside a large mapping, so that a step deadline ended the job | Large data is sampled |
| `restart-repeats-a-shot-whose-marks-differ` | A shot that builds a function lazily began again at step 0 | A shot's loop is named by the identity that the record has for its sum. Only a sum that was never saved gets a new one. |

Reading everything had been chosen so that no changed mask could pass by a guess. That was the wrong trade: it cost every job without bound, for a case that only a later job with other stages meets. A filter or a wavelet changes nearly every sample.
An array of over 1 MiB now gives 16,384 cells, or 1,024 if it is a mapping, and a container 256 items.

**Cost.** On two ranks an empty sum takes 0.28 to 0.44 ms, from 0.16 to 0.22. Beside an array of 100 MB it takes 0.8 to 2.1 ms, where reading all took 77 to 93. Beside 200,000 dicts it takes 6 to 14 ms. Those are three runs of each, on a busy machine.
