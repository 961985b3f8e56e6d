# A failed quiet copies gigabytes before it answers

**Found by** the review of `1ca4a8b`, which wrote the script.

**How it showed.** In `failed-barrier-copies-gigabytes` (K82) a put of 3 GiB is under way to a living rank when another rank fails. The barrier answers after 4.6 s.

**Cause.** Three promises meet: the call gives its buffers back, the put still lands, and the answer comes in 3 s. The first two need a copy, at 0.5 to 1 s for each GiB.

**Attempts.**

- Copying into huge pages. A GiB took 2.0 s, against 0.55 s without them, on a virtual machine.
- Faulting the copy's pages in a slice at a time, with `MADV_POPULATE_WRITE`: 0.56 s for a GiB, against 0.63 s. Into pages that exist already it takes 0.07 s, but those would have to be held for every `_nbi` put.
- A copy-on-write snapshot, by `fork`: 0.03 s for each GiB of the process. It does not cover a source in shared memory, such as the symmetric heap, and needs a second process to hold it.
- Taking the pages away with `mremap`, which took 0.2 ms, and giving the program copies on demand through a userfaultfd. Without privilege, a system call that reads the buffer meanwhile fails with `EFAULT`.
  Local peers would also go on storing into the original.
- Three more threads that fault the copy's pages in: the script's answer took 3.6 and 3.8 s on four cores, against 4.6 and 4.7.
- Beginning the copy when a quiet has waited for 0.9 s, before any verdict: 3.3 and 3.6 s. With both, 2.3 and 2.4 s, and the script is right. That was not kept. It needs idle cores, and only moves the size at which the answer is late.
  And a healthy job, which cannot know yet that it is one, would double the memory of each long put, at the risk of being killed for it.
- Dropping the rest of the put. That loses a write between two healthy ranks, and everything that is fenced behind it. It was [weighed again](../deleting-recovery-in-place.md#decisions) once no error was ever cleared.
- Excluding the caller at the deadline. In an all-to-all every rank would then go at once, and the checkpoint with them.

So for a source in the heap, of any size, the three cannot all hold: its old bytes exist in one place, which the program may overwrite at once.
A model tester of 3db911ab showed it again, with `known-failed-quiet-is-late`.

**Fix.** The last attempt, now that the hosts keep the checkpoints and a lost rank takes none with it. A call that has copied 192 MiB after a peer's failure, and has more to copy, makes its process resign.
The puts' targets are told, so none waits for ever. The script's answer takes 2.6 s.

A model tester of that fix showed, with `failed-quiet-ends-a-healthy-group`, that it broke a healthy group after a crash too, when 2.7 s were left. So while every failure is an exit, a job without restarts now copies for up to 2 s.

**Cost.** A healthy rank leaves a job that has already lost one. With `--restarts` it was about to, and may still rejoin. Without, any other group that it belongs to breaks as well.
A program avoids that by quieting after 192 MiB of `_nbi` puts.

**Test.** `agent.failedquiet`.
