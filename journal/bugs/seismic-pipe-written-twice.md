# The seismic example opened its pipe again after a recovery

**Found by** the review of `1ca4a8b`, which wrote the script.

A rank was killed while the traces were going to a pipe. The loop ran its body again, and waited for ever for a second reader (`seismic-pipe-written-twice`).

**Fix.** A process writes its results once. If the writer itself has failed, the other members tell its replacement that it had come to the writing. What the reader has
cannot be taken back, so the job then ends with status 1. If no member is left to tell, the replacement waits 30 s for a reader, and then fails.

**Cost.** One more small reduction at the end of a shot.

**Test.** `test_a_pipe_gets_the_traces_once_or_the_job_fails`, in `seismic.Outputs`.
