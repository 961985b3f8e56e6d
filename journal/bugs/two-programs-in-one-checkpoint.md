# A restart resumed a state that two programs of a script had saved together

**Found by** a model tester of the fixes to 3db911ab, whose part was the clients. The script is `kill-before-init-mixes-two-programs-of-a-script`.

**How it showed.** In `forward; adjoint`, one rank's `forward` was killed before `halyard_init`. Its `adjoint` joined the others' `forward`, and they saved. The restart went on from that, to a wrong result with status 0.

**Cause.** A job's own restart knew an object only by its first member's program.

**Fix.** Each host remembers the program with which each of its ranks accepted an object. A rank that comes back there with another is refused the checkpoint. So is one that comes back with the arguments that another member had then, unless there is a `description`: a model tester's `ranks-that-take-other-devices-are-refused` showed that need.
One that has moved is not, since [a spare may have another build](first-member-with-another-build.md).

**Test.** Two cases of `checkpoint.OwnRestarts`.

**Cost.** Such a job fails, though it could have started again.

**What is left.** Until the restart, the two programs look just like a job whose members are meant to differ. The mixture also passes if that rank's host is lost too, or the programs differ only in their folders. A rank that has moved looks just like one on a spare with another build.
