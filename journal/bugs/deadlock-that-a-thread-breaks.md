# `halyard why` called a deadlock certain that another thread could break

**Found by** the developers, who had listed it by `1ca4a8b`.

**How it showed.** K47, by reading: it said "deadlock", and exited with 3.

**Cause.** A rank counted as waiting if any of its threads was.

**Fix.** The tool counts the program's threads. If a rank of the circle has more than are waiting, it is only "probably a deadlock". The blame on an earlier writer of a lock is a guess, and was already worded as one.

**Test.** `Diagnosis.ADeadlockIsNotCertainWhileOneOfItsRanksHasAThreadThatDoesNotWait`.

**Cost.** A program with a pool of idle threads no longer gets status 3.
