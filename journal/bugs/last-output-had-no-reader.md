# The status was 0 though the last output had no reader

**Found by** a tester of the operator's tools.

**How it showed.** `halyard run -n 2 -- sh -c 'sleep .1; echo result' | true` exited with 0 in up to 39 of 100 runs, and otherwise with 141.

**Cause.** A broken pipe was noticed only when a rank next printed.

**Fix.** The launcher also looks once its ranks have ended and their output has been tried.

**Test.** In `launch.Ending`, `test_so_it_does_if_only_the_last_words_meet_no_reader`.

**Cost.** None.
