# One batch for each neighbouring host

A host with four ranks sends 16 strips in a step, to six hosts. Six larger packets would cost its tunnel less. With bare sockets that lost on real machines at 20 KiB, and gave 0.75 to 1.4 at 4 to 8 KiB, which is the size of [a rounded strip](rounded-strips.md).

[The trial](trials/host-batches.patch) is built on puts, so links, fencing and blame stay with pairs of ranks. For each pair of hosts, one rank on each is the *gateway*. Its host's ranks pack into its memory and read from there, and it wakes them when a batch has come.
Either the gateway sends, so that acknowledgements ride on the batch back, or the rank that packs last does, which saves a wake-up. Strips are stamped, and the codec is imitated by computing before each send.

| Over direct strips | The gateway sends | The last rank sends |
|---|--:|--:|
| Four imitated hosts on four cores, 7,600 bytes | 0.87 ± 0.04 | 0.87 ± 0.05 |
| Their packets | 0.49 | 0.59 |
| 64 crowded two-core machines, 5,600 bytes, 38 rounds | 0.92 ± 0.14 | 0.85 ± 0.13 |
| Their packets | 0.43 | 0.75 |
| Their processor time for a rank | 1.9 | 1.1 |

**Direct strips stay.** Batches sent far fewer packets, and were no faster. We think that is because a batch waits for the slowest of its ranks, and then for the gateway to run.
We did not trace the sending gateway's processor time. It waits on several words at once, so a cheaper wait might bring it level.
