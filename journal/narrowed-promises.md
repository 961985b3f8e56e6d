# Three promises that were narrowed

**Problem.** After 3db911ab, three promises got weaker words with no change to the code. A weaker promise is no fix. So each was taken up again, to make the stronger words true or to show that they cannot be.

## One side: "No process acts once any other has joined a later incarnation"

Take a rank whose last call has succeeded, and whose next instruction writes to a file. Its whole machine freezes there, with its launcher. To the other hosts that is a crash, for as long as it lasts.

- If they wait until they know that the process has gone, a machine that has really crashed stops the job for ever.
- If they restart, the machine may wake afterwards. The rank and its launcher are then both runnable, and the kernel may run the rank first. No code of Halyard's runs before that write.

A kernel timer that kills the rank at the end of its lease would not close the gap, since [its clock can stand still too](bugs/pause-that-stops-the-clock.md). Only the storage or the power supply could fence that machine.
So "acts" can only mean a call of the library, and that is what the promise now says. `faults.cut_in_stages` checks it.

## Told: "A rank that the error names as failed has failed"

A caller has not heard X for 2.3 s, nor the rest for 1 s. Either X has died and the rest have paused, or X has paused and the caller is cut off. It has the same datagrams in both cases, and is due an answer that names a peer.

| The answer | What it breaks |
|---|---|
| Wait until it knows | The 3 s. A caller that stays cut off never knows. |
| Name no rank, or the caller | That a lost peer is named, in the first case. Released programs read that field. |
| Name X as failed | The promise, in the second case |
| Name X, with a cause that says that the caller may be the one | Chosen: `HALYARD_CAUSE_UNCONFIRMED` and `HALYARD_CAUSE_NO_MAJORITY` |

Neither cause says that X has failed, and a cause that does is given for a remote rank only when [a majority has the verdict](bugs/error-names-a-healthy-rank.md). That page has the attempts.

The promise's first sentence, that every survivor sees an error, was not narrowed. One way to break it [has been fixed](bugs/survivor-misses-the-cause.md).
It cannot hold for a rank that makes no call in its grace: to wait for that call would hang on a rank that is stuck.

## A refused call: "It breaks its group for good"

The manual said so of every call, and `group.h` of the same version said that a refused `halyard_free` or destruction breaks nothing. Both cannot hold, and the code did as the header said.
Breaking the group would end released programs that destroy a null handle as they clean up, or repeat a free. It would prevent no wrong answer, which is all that the rule is for:
a free names its block, so the others' call meets either that same free or a mismatch. `collective.LeftOut.AFreeMayBeRepeatedAlone` and `.AFreeThatIsNotRepeatedShiftsNoLaterCall` show the two.

`status.h` said that a refused call changes nothing. For a collective call that cannot hold either. One member's first broadcast of a loop is refused. A program that repeats it and one that goes on
make the same calls, so whatever lets the first succeed [gives the second old data](bugs/refused-collective.md). [About 700 lines](final-mistakes.md) once tried to tell them apart.
