# Where the gap to bare sockets goes, between machines

The *depot* is now the staging buffer, an *echo* is a probe's acknowledgement, and the *floor* is the bare-socket baseline.

## The problem

Between machines, the halo object makes 0.8x to 0.96x of the floor, and blocking OpenSHMEM puts 0.80x to 0.86x. The machines are half idle, and one step in about 25 stalls for 25 ms, for the
floor too. That is about once in 0.1 s, and spinning makes it worse, so we think that the machines' processor time is rationed. Then every packet costs, since a tunnel carries it on the same cores.

| For each machine, in 550 steps of 64 ranks | Floor, CUBIC | Halo object | Blocking puts |
|---|---|---|---|
| Steps a second, median of seven | 234 | 219 | 203 |
| Packets out | 24,600 | 27,600 | 27,600 |
| Of those: the strips, at two each | 17,600 | 17,600 | 17,600 |
| Heartbeats | | 600 | 600 |
| Probes and their echoes | | 300 | not counted |
| The rest, mostly TCP's acknowledgements | 7,000 | 9,100 | |
| The tunnel's processor time, s | 0.96 | 1.08 | 1.13 |
| A rank's processor time for a step, µs | 174 | 215 | 249 |

TCP acknowledges a strip when it is read. The floor leaves one that comes early in the socket until it has sent its own, which then carries the acknowledgement. Halyard reads at once. That is our
explanation of the 2,000; the one test of it, below, did not confirm it.

## What was tried

**Nothing won, and nothing was kept.** On sixteen 2-core machines, with the variants in commit `612dd23`. Steps a second, as the median and range of five to seven runs. Compare only within a column.

| | First series | Second | Third | Packets, second |
|---|---|---|---|---|
| Floor, CUBIC | 232 (217 to 249) | 229 (204 to 240) | 223 (211 to 241) | 24,700 |
| **As it is** | 216 (206 to 246) | 197 (170 to 227) | 213 (205 to 222) | 27,700 |
| No yield before a sleep | 222 (204 to 230) | | | |
| No spinning | 226 (194 to 245) | | 220 (189 to 227) | |
| Neither | | 221 (199 to 229) | 211 (188 to 231) | 27,600 |
| Always stay awake | 159 (134 to 166) | | | |
| No probes | 204 (162 to 222) | | | |
| Neighbours on the host first | 202 (152 to 218) | | | |
| Each rank sends in another order | 189 (174 to 214) | | | |
| Socket buffers of 1 MiB | 193 (177 to 208) | | | |
| Two equal packets for a strip | 196 (181 to 237) | | | |
| Neither yield nor spin, and half a strip on each path, so that no packet draws an acknowledgement | | 199 (148 to 220) | | 25,900 |
| That, with no probes | | 208 (169 to 236) | | 25,400 |
| That, cut at 8 KiB | | 213 (209 to 239) | | 24,500 |

For blocking puts, over seven runs: 203 (200 to 209) as it is, 205 (183 to 215) with no depot, and 206 (181 to 223) with a plain copy.

On 360 1-core machines with 1,440 ranks, with the variants in commit `0252993`, five runs each:

| | Steps a second | Packets |
|---|---|---|
| Floor | 66 (54 to 68) | 21,400 |
| **As it is** | 56 (49 to 60) | 24,200 |
| One heartbeat a second, not five | 52 (51 to 54) | 23,400 |
| Leave a socket unread from a strip's arrival until our next send | 49 (44 to 57) | 24,900 |
| That, with half a strip on each path, and later probes | 50 (41 to 59), and one run ended in an eviction | 20,600 |

Leaving a socket unread also leaves probes unanswered, and drew 60% more of them. We did not find out whether that or the network caused the eviction.

## Wrong guesses

- That fewer packets would close the gap. Two variants sent fewer than the floor, and were no faster.
- That yielding and spinning take the tunnel's core. The second series said 12%, and the third took it back.
- That five runs are enough. They vary by 10%, and each cure was worth 5% at best.

What is left is a rank's own time: 40 to 60 µs more for a step than the floor on two cores, and 150 on one.

[A later profile](cpu-limited-machines.md) found that about a third of the gap was probes, acknowledgements and their timers. And [halving did win](halved-strips.md) in the end.
