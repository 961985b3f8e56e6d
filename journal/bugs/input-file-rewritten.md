# A replacement of rank 0 read an input file that had been rewritten

**Found by** a tester of the operator's tools.

**How it showed.** A job read a parameter from `< input`. The operator wrote the next run's parameter into that file, and rank 0 then crashed. The job mixed the two, and printed 220080 for 300, with status 0.

**Cause.** On its own machine the launcher only set the file's offset back. [The earlier cure](replacement-reads-another-input.md) compared files only on other machines.

**Fix.** The launcher takes a digest of the file when rank 0 first gets it, and compares it for each replacement. If it differs, a replacement that reads its input is given up, with the reason. It is not given the old bytes, since
its predecessor may have read the file after the change.

**Tests.** In `launch.Input`, `test_a_replacement_does_not_read_a_file_that_has_changed`, and the next one for what must still work.

**Cost.** With `--restarts`, the launcher reads up to 64 MiB of the input at each start of rank 0. A larger file is judged by its size and time of modification. A replacement cannot read a file that has grown.

**Still open,** with `known_bug.input_changed_early`. A file that is changed while a process of rank 0 has yet to read it: that process reads the new bytes, as it would with no launcher, and one on another machine gets the copy from the job's start. Once host 0 is lost, nothing shows which
bytes were read. Only giving the first process the copy too would cure it, and that would break, with no fault, a program that follows a growing file and a script that reads on where rank 0 stopped.
