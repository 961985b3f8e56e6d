# Copies or an erasure code

A checkpoint must survive the loss of any host, or of two adjacent ones. Both kinds are built, as one mechanism: a state is cut into `k` shards with `m` parity
shards, and `k = 1` is copies. `--checkpoint-copies` selects them in `halyard-seismic`.

| | Survives | Bytes sent | Memory, in states |
|---|---|--:|--:|
| One copy, half way round the hosts | any host, and any two except one pair in every *H* - 1 | 1 | 4 |
| **4 + 1 shards** | any two hosts | 1.25 | 4.75 |
| Two copies | any two hosts | 2 | 6 |

The code needs only one parity shard to survive two hosts, because the owner keeps a whole snapshot: its shards matter only when the owner is one of the two.

SCR's XOR sets take the parity *across* members, which needs less memory: about 2.5 states. We did not build that. It sends no fewer bytes for each loss that it
survives, and a rebuild reads the whole set, four states for each lost rank, while the job stands still.

## Measured

Sixteen machines of two cores, whose traffic goes through tunnels that use those cores, just before commit `390523f`, with `bench/checkpoints.py`. The machines drifted by 30%
during the first series, so compare within a round.

64 ranks with blocks of 64 x 64 x 64 cells (3 MB of state), and a checkpoint every 100 steps, which is far more often than the library would choose:

| Steps/s | Round 1 | Round 2 | Round 3 | Lost for each checkpoint, by the medians |
|---|--:|--:|--:|--:|
| No checkpoints | 123.1 | 120.8 | 88.1 | |
| One copy | 88.9 | 111.8 | 79.5 | 297 ms |
| 4 + 1 shards | 94.5 | 104.4 | 68.4 | 230 ms |
| Two copies | 69.8 | 78.4 | 60.6 | 605 ms |

32 ranks with 64 MiB each, saving while the program waits. This is one run each, of four checkpoints, timed by the library:

| | One copy | 4 + 1 shards | Two copies |
|---|--:|--:|--:|
| A checkpoint takes | 1.08 s | 1.53 s | 2.02 s |

The time follows the bytes on the network. Encoding, the checksum and the snapshot together were 13 to 17 ms of processor time for 3 MB, against 10 ms for one copy.

## The choice

The code beat two copies in every round, and survives as much. One copy was faster than the code in two rounds of three, and by 30% with the large state. At the
best interval the overhead grows as the square root of the cost, so the code's price is about a sixth more overhead: 1.3% in place of 1.1%. For that, a second loss
anywhere is survived, even one during the restore or the rebuild. So the code is the default.

We had expected the encoding to matter, and it does not. We had also expected a checkpoint of 3 MB to cost about 10 ms. It costs 150 to 200, because on these machines
the network is paid for in processor time, and the library's own threads see only a tenth of that.
