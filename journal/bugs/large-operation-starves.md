# A large operation starved behind small ones

**Found by** the review of `1ca4a8b`, which wrote the script.

**How it showed.** In `large-put-starves` a get of 64 KiB was not answered for as long as its target streamed puts of 4 KiB over a link of 200 Mbit/s.

**Cause.** Bulk could enter the send window only while that was under three quarters full, and small puts kept it full. More generally, room is freed a little at a
time, and whatever fitted took it. So puts of 8 KiB could starve one of 256 KiB, and short gets a long one.

**Fix.** The first head of a queue that finds too little room, in the window or among the open requests, has the next claim to it. Small puts still pass it, within
their quarter of the window. Once a bulk fragment is the oldest in the window, it no longer waits for a path with no backlog.

**Tests.** `Starvation.*` in `tests/link`.

**Cost.** While bulk waits, small puts have 1 MiB in flight and not 4.
