# A kept inbox pointer went stale

**Found by** the review of `1ca4a8b`, which wrote the script.

A program that asked for its inbox at eight steps in a row, and then kept the pointer, read the strip of another step at every second step, with no
error (`known-old-inbox-pointer`, K5). One that went on asking for its outbox but wrote through an older pointer sent a stale strip in the same way.

**Cause.** After eight requests the program was given the object's own buffers, which alternate. Nothing shows through which pointer a program reads or writes.

**Fix.** The program never sees those buffers. Each edge has one outbox and one inbox at fixed addresses, which are copied at each start and each wait.

**Tried.** Switching at the second request, and then at the eighth, only moved the limit. Refusing a start after a step with no request would fail a
program that reads an inbox only now and then, and would miss one that asks and ignores the answer.

**Cost.** Two more copies of each strip, and their memory. `halyard bench halo -n 3 --steps 3000`, with six strips of 64 KiB over shared memory, went from
28 to 32 µs of processor time a step to 40 to 50, on a busy machine. The grid object packs straight into the alternating buffers, and pays nothing.

**Test.** `Halo.KeepsEveryPointerRightHoweverLongAProgramGoesOnAsking`. It replaces a test that the start is refused when a program stops asking: that program is now right.
