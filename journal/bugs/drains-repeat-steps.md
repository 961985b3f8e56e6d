# A drain repeated the steps of a slower group

**Found by** the developers, who had listed it by `1ca4a8b`.

**How it showed.** K40: a group that saved more than 10 s after another on its host went back to its latest checkpoint, and so did an object of another thread.

**Cause.** A process was ready as soon as one of its objects stood still, and the launcher then gave the others 10 s.

**Fix.** A move waits for every object that is still making steps, however long they take.

Two cases are beyond any design. An object that cannot be stepped while another stands still, because its thread is in that call or waits for that group, has no moment
at which its memory is known to be a whole state. And a notice has a deadline. Both go back to their latest checkpoint, which the first has confirmed to be safe.

**Test.** `moves.SlowGroups`.
Both of its cases fail against `1ca4a8b`, though by a lost checkpoint and not by repeated steps.

**Cost.** The first group to save stands still until the slowest has.
