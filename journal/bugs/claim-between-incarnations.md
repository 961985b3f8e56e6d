# A job that restarted lost its directory to a second job, or to a removal

**Found by** a model tester of 3db911ab, whose part was `store`. The script is `second-job-gets-in-while-the-first-restarts`. The removal was a model's lead, with no script.

**How it showed.** A second job got in during the first one's set-up, and the first then restored its state. [Comparing commands](another-commands-state.md) left that open to jobs with the same command or description.
And if the directory was removed during a restart, every later save failed.

**Cause.** All that a job knew of its directory died with its first member: the lock, and the mount by which a removal is told from an unmounting.

**Fix.** That member leaves both with its launcher. The lock is on the claim's own file, so it stops counting once the claim is removed, on whichever host it is kept.
It travels unread in a socket: a descriptor in the launcher's table would be closed by each child, and on FUSE that waits for the server. A thread of its own drops it.
A restart also keeps the state in its hosts' memory, and writes it again, if the directory's latest checkpoint is another job's.

**Test.** `checkpoint.BetweenIncarnations`.

**Cost.** Under `--restarts`, two or three messages to the launcher for each object with a directory, and a descriptor there. That host cannot unmount the directory between incarnations, except lazily.

**What is left.** [A second job that sees no lock](second-job-that-sees-no-lock.md) has a page of its own.
A first member that has moved does not make a removed folder again, and its error says to do so.
