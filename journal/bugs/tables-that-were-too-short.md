# Two short tables gave a wrong result, and ended a sweep

**Found by** models, testing 37323776.

**`ninth-field-hides-swapped-levels`.** With eight tracers beside a field whose levels the program swapped, a restart gave 29 for 30 with status 0. Fields share eight notes, and the tallies of a note were compared only if it named the same arrays.
They are now always compared: the tracer's term is in both, and the field's is not. It costs nothing. A step that was cut short has a part of its tally, so with shared notes that case can still go unseen.

**`long-sweep-gives-up-though-it-saves`.** The record names 256 destroyed objects. Beyond that a new one counted as repeated work until the incarnation had destroyed as many as any before, which a program that skips its finished shots never does.
Each name that is dropped now sets one of 32,768 bits, and an object whose bit is clear is new. After 100,000 objects one in twenty still is, and one is enough. That adds 4 KiB to the record of a world that has destroyed over 256.

**Tests.** `archive.rules.Records`.
