# Saving a GiB on each host

## The problem

Real seismic ranks hold a GB or more. On six hosts a save of that took 6 to 10 s where TCP needed one, a host needed 4.3 times its state, and a killed rank cost 3 to 4 s beyond the program's set-up.

All runs here have six hosts and a spare as network namespaces of one virtual machine, with an MTU of 9,000 and sealed traffic. Each host has one rank with two levels of a wave, which compress to 0.45. The ranks go on stepping during a save.
The machine, a Zen 5, was busy with other work. **It returns free memory to its host,** so a fresh page costs from one to ten times what it should, and times of first saves vary most.

## The roofline

For each GB of state, 0.57 GB is sent, and as much received.

| Processor seconds for each GB of state | |
|---|--:|
| Compressing, in the pause | 0.65 |
| TCP | 0.6 |
| The cipher | 0.12 |
| Parity, and one checksum at each end | 0.09 |
| One copy into the holder's memory | 0.04 |
| **In all** | **1.5** |

So 1.5 s is the limit, and not a margin above it. With six of eight cores stepping, the time until it is saved is that work divided by the share of the cores that launchers get.

## Each change

| Seconds for each GB, in a small program | Before | After |
|---|--:|--:|
| Making a memory file's pages, with **huge pages** | 1.04 | 0.14 |
| Mapping it, reading it once and unmapping it, as the launcher does | 0.30 | 0.045 |
| Freeing it, which a restart waits for | 0.27 | 0.013 |
| XXH3 in the cache, **with AVX2** in place of SSE2 at `-O1` | 0.080 | 0.027 |
| The same from memory | 0.089 | 0.048 |

**Huge pages.** We had taken them to be out of reach, since `shmem_enabled` is `never` on most systems. But `MADV_COLLAPSE` is meant for just that case. It needs Linux 6.1, and one small page in each 2 MiB. After one refusal a file gets small pages.
`MADV_POPULATE_READ` on small pages cut only the unmapping, from 0.13 to 0.05, and was dropped. AVX-512 made 0.014 in the cache and nothing from memory, so it was dropped too. `-O2` alone made 0.069.

**A snapshot has only the pages that it uses.** Both had those of a whole state, though compression left half of them empty. The first is still made whole, and trimmed after its copy. Later ones are made to the size of the latest, and grow during a copy, within the same budget.
That is all of the gain in memory. A field that starts from zeros pays for its growth in pauses, once.

**Freed shards are kept for the next save,** unless the host has little to spare. In one run of 275 MB with the changes above, the launchers took 2.5 and 2.9 s for each GB at the first two saves, which need fresh pages, and 1.1 at the third.
`MADV_FREE` would let the kernel take them back. But such a page counts as free even after it has been written again, which would blind [the check of memory](knowing-the-memory.md).

**Shards leave the disk's cache as they are written.** Clearing fresh pages for that cache was half of the launchers' time. Now the same few are used again. These are three saves of 275 MB on four cores, in one run each, and the last two rows have the changes above too.

| | Until it is on the disks, s | Launchers' s for each GB | Restoring after a killed rank, s |
|---|---|---|--:|
| As it was | 2.6, 3.4, 6.0 | 4.3, 5.6, 10.9 | 1.2 |
| **Shards leave the cache** | 2.2, 2.1, 2.4 | 3.3, 3.2, 3.3 | 0.4 |
| Whole parts leave it too | 2.3, 2.3, 2.2 | 3.1, 3.4, 3.0 | 0.6 |

Any restart reads the whole part, so that stays. Direct writes were not built. The file system's own work is now about a fifth of the launchers' time, and they would need a queue, and a second path for file systems that refuse them.
Direct writes of as many bytes took 3.7 and 6.0 s at a busier time, so we could not tell how near the disk's limit this is.

**Python's fields were never compressed.** We found that only when a test of the trimming failed. Python adds plain arrays and marks them as fields, and only a grid's own fields had a codec. [A trial](trials/compress-marked-arrays.patch) gave marked arrays one, and began each compressed part with the list of what is coded.
That was taken out again, since compressed parts of formats 3 and 4 no longer resumed: their list follows the plain entries, and an upgrade cannot rewrite a part of which each disk has only a shard.
The list must stay where it is, so the layout must say which marked entries are coded. That [came later](save-at-size.md).

## Together

1 GiB for each rank, on eight cores, in three runs of each in turn. The newer build also has a faster cipher and codec.

| | Before | After | Target |
|---|---|---|--:|
| Until it is saved, at the third save | 7.1, 4.8, 5.4 s | 3.6, 3.8, 4.0 s | 2 s |
| At the first | 10.6, 5.2, 5.1 s | 5.8, 3.6, 4.1 s | |
| At the second | 10.2, 4.8, 3.9 s | 6.1, 5.4, 5.6 s | |
| Processor seconds for each GB, at the third | 3.0, 2.3, 2.9 | 2.1, 2.0, 2.2 | 1.5 |
| Peak memory, in states | 4.24 | 3.08 | 3.3 |
| A killed rank, until the new ones start | 2.2, 2.3, 2.5 s | 0.8, 0.8, 0.7 s | |
| Until they are restored, beyond their set-up | 3.6, 3.5, 4.0 s | 1.7, 1.7, 1.5 s | 1 s |

The second save is no faster, and in two runs slower. Its shards need fresh pages, as they always did, and we did not find why those cost more.
A state that does not compress still needs 5.5 times its size.

On a machine without AVX-512, and with the older cipher and codec in both builds, the gain was less clear. A second job shared it, and three of six runs passed their time limit. One run of the older build saved in 5.1 to 6.5 s, for 3.5 to 4.3 processor seconds a GB.
Two of the newer saved in 3.2 to 5.3 s, for 2.4 to 3.7. The restore after a killed rank ended 2.4 s beyond the set-up before, and 1.9 to 2.0 s after, and the peak fell from 4.24 to 3.17.

Small states are no slower. Forty saves of 24 ranks of 3 MiB on six hosts took 17.1, 18.4 and 19.1 processor seconds before, and 16.6, 15.8 and 15.4 after.

## What is left

Of the launchers' time, 48% is now the kernel, nearly all TCP. Copies are 14%, the cipher 10%, and checksums and parity 7%. We had expected the copies to matter more. Two of the four could go, for about 7%.

**Reno in place of BBR** cut the launchers' time from 1.3 to 1.5 s for each GB to 1.0 to 1.1, in two runs of each, since BBR paces by timers. We left the system's choice. Reno fills the queues in which strips and heartbeats wait, and collapses under loss, so that needs real machines.

Half of a restart's 1.6 s is decoding. The other half is the kernel freeing the old ranks' own arrays: first the killed rank's, and then the others'. A process closes its files only after that, so a new rank that started sooner could meet the old one's locks.
A rank with many cores could code its columns in several threads. Neither was tried.
