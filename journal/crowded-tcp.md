# Where the time goes with 216 ranks over TCP

The *depot* is now the staging buffer.

## The problem

With 216 ranks on 27 cores we are level with bare sockets, and the target asks for more than they give: 1.5x the best peer. A profile on ten cores put only a fifth of the time in the
two copies, and the rest thinly over the kernel and our own code. So we expected to gain by making fewer system calls and wake-ups.

## Nothing that saves instructions helps

The variants are in commit `e85754f`. Steps a second, stamped strips, median and range of six runs in turn:

| | |
|---|---|
| Bare sockets | 204 (195 to 216) |
| As it was | 204 (199 to 209) |
| The header in the depot too, so that a strip is one call (unsafe: only a bound) | 198 (193 to 204) |
| `TCP_INQ` in place of the `ioctl`, and no signal mask around `sendfile` | 201 (187 to 206) |
| Prefetching in the streamed copy | 197 (190 to 205) |
| The heap in a huge page | 201 (186 to 212) |
| `SCHED_BATCH` | 202 (186 to 214) |
| No yield before sleeping | 193 (188 to 200) |
| Up to eight looks and yields before sleeping | 199 (184 to 211) |
| An ordinary copy to the depot, which fetches each line first | **178** (165 to 191) |

## It is the memory

Only the last row moves, and by about 5/6. A strip crosses the memory bus five times: the source is read, the depot written and read, and the inbox fetched and written. That is 85 GB/s at 200 steps a
second. The ordinary copy makes it six. So four should give about 5/4, and one pass can be saved: read into a small buffer, and stream from there to the inbox.

| Medians of six | As it was | Streamed to the inbox |
|---|---|---|
| Stamped | 195 | **229** |
| Every byte written and read | 142 | 136 |
| The same, on a noisier machine | 123 | 125 |
| `--uneven --shuffle` | 128 | 125 |

## Decided: not kept

It would meet the target, and do nothing for a real job. A program that reads its strips must fetch them after all, so the pass is saved only by one that does not. Streaming only the strips that come
early, and will have left the cache by the time they are read, gave nothing on any of the three (171 against 175, 122 against 123, 116 against 113).

What is left would have to come from the depot's two passes, by sending from the program's own buffer. A blocking put forbids that.
