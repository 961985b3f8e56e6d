# A Python program with no standard output did not finalize

**Found by** a tester, by reading.

**How it showed.** If `sys.stdout` was closed or `None`, `finalize` raised before it had left the job, at exit too. Under `halyard run`, `init` raised on a closed one.

**Cause.** Both use the stream first, to flush it or to make it buffer by lines.

**Fix.** They go on whatever that gives. So does the exit handler's report on `sys.stderr`, which comes before it sets the status.

**Test.** `python.Endings`: `test_so_does_one_whose_standard_output_is_gone`.

**Cost.** A flush that fails is no longer an exception of `finalize`. The interpreter flushes again at exit.
