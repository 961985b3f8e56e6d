# A disk that was away undid `--redo`

**How it showed.** A survey was done on two disks. A job with one of them redid tasks 3 and 4, and 4 failed. The next job, with both, ran nothing and ended with 0.

**Cause.** The lists of done tasks were merged by union, and a redo only took tasks out of the lists that it saw. Each launcher also dated the redo for itself, so by the code a task that moved to a
launcher with a later date lost its checkpoint, and a later job without the option took one from before the redo.

**Fix.** A list holds the redos that it has seen, each with its date, between the links and the inputs. It says nothing about a task whose redo it has missed. The record merges lists by the same rule, and has one date for the job's own redo, after all that it knows.
A task gets its latest redo's date in every later job. If a late spare is the first to know of a redo, the tasks that the job has only inherited as done are opened again.
A job that inherits all its tasks now waits for the disks and the early spares, as one with work does.

Dates on single tasks were the other option. They need the machines' clocks to agree, and would break up the ranges.

**Tests.** Two cases of `tasks.Redoing`, of which one was seen to show the bug before the fix, and `RedoneTask` in the record's rules for the late disk.

**What no rule can do.** A job that has none of the redoing job's disks cannot know of it.
