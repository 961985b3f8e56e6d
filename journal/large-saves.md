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

## On a quiet machine

All the above was timed beside other work. These runs had eight cores of an otherwise idle virtual machine, a Zen 3 with AVX2, whose host has other tenants. Each series had a fresh machine.
*The patch* has the [changes to copies and pieces](#what-each-change-gains), and is now in the product. There were four runs of each build in turn, with three saves in each. The table has medians and ranges.

| 1 GiB on each of six hosts | Without the patch | With it | Target | The hardware |
|---|---|---|--:|---|
| Until it is saved, s | 3.8 (2.6 to 8.0) | 3.2 (2.8 to 3.7) | About 2 | Six TCP streams of 1 GiB: 0.93 |
| The third saves alone | 3.4 (2.6 to 3.8) | 3.25 (2.8 to 3.4) | | |
| Processor seconds for each GB | 2.7 (2.0 to 5.3) | 2.2 (1.9 to 2.6) | 1.5 | TCP: 0.84 for each GB sent |
| The third saves alone | 2.4 (2.0 to 2.7) | 2.2 (1.9 to 2.3) | | |
| Peak memory, in states | 3.11 | 3.11 | 3.3 | |
| Restored after a killed rank, beyond the set-up, s | 1.25 (1.1 to 1.7) | 1.2 (1.1 to 1.3) | 1 | |
| A lost host's shards are whole, s | 0.94 (0.84 to 1.00) | 0.84 (0.79 to 0.90) | 0.6 | One stream of as many bytes: 0.30 |

Only the memory meets its target. The ranges overlap, and the 6.3 and 8.0 s were in the machine's very first run, so trust the next table more than the difference here.
On another machine the six streams took 1.22 s and the one 0.50, and the unpatched build saved in 2.8 to 3.5 s and rebuilt in 1.07. So rebuilding takes 2.1 to 3.1 times TCP's time, by the machine.

### What each change gains

Copies were 30% of the launchers' time here, twice their share on the Zen 5. Our first trial, with one job for each variant, showed nothing: the same build took 1.3 to 3.4 s for each GB.
So one job drew a variant afresh for each save, from a word in a shared file. These are means of twelve saves of 275 MB on each host, with standard errors.

| | Launchers' s for each GB | From the snapshot until saved, s |
|---|--:|--:|
| As it was | 2.10 ± 0.06 | 1.10 ± 0.03 |
| Only: a message is encrypted from where it lies | 2.02 ± 0.11 | 1.06 ± 0.05 |
| Only: a shard's blocks are made straight in their message | 2.08 ± 0.08 | 1.08 ± 0.04 |
| Only: the holder reads them in the message that has arrived | 2.03 ± 0.07 | 1.05 ± 0.04 |
| Only: the holder keeps them with non-temporal stores | 2.04 ± 0.05 | 1.07 ± 0.02 |
| **All four** | 1.86 ± 0.07 | 1.01 ± 0.03 |
| **And pieces of 1 MiB, in place of 256 KiB** | 1.69 ± 0.05 | 0.99 ± 0.03 |
| All four, and pieces of 80 KiB | 2.10 ± 0.07 | 1.09 ± 0.03 |
| All four, and no new copy of what a full socket has refused | 1.92 ± 0.06 | 1.02 ± 0.03 |

No single copy stands out from the noise, and together they gain 12%, where the profile had promised about 20%. We think that much of a copy's time is the first touch of bytes from another core, which just passes to the next reader.
Longer pieces gain as much in five lines. They were not tried on a real network, where a burst could delay strips, so a shard of up to 8 MiB keeps its short ones, and so does a link that damages. Windows of 1 and 16 MiB gained nothing, in one run each.

With the patch the second save is like the first and the third. Its slowness was presumably the fresh pages: huge ones cost 2.75 s for each GB on a machine that had just started, and 0.21 on one that had been used.

### Disks

A save to disks is not compressed, and writes 2.3 states. At full size the unpatched build took 12.4, 26.8 and 28.0 s, where the last includes 7.7 s of waiting for the one before.
The disk takes one burst at 4.7 GB/s and then 0.53 GB/s, at which those 15 GB need 28 s. These are three saves in a row of half the size, 7.5 GB, in one run each, with the four changes to the copies.

| | s | Launchers' s for each GB |
|---|---|---|
| Plain writes of as many bytes, and `fsync` | 1.6, 14.0, 4.6 | |
| The same, direct | 3.4, 14.1, 15.1 | |
| **A save** | 3.7, 14.2, 17.4 | 4.0, 4.0, 7.4 |
| Whole parts leave the cache too | 3.3, 14.0, 7.9 | 3.6, 3.8, 4.3 |
| Direct writes, one piece at a time | 5.7, 15.5, 6.7 | 4.2, 5.1, 5.1 |
| Compressed, as in memory | 2.4, 2.5, 5.1 | 1.8, 2.2, 2.3 |

So a save takes 1.0 to 1.2 times the time of the slow disk, and 2.3 times that of the burst, where the aim is 1.3. This disk varies too much to say more. Direct writes gained nothing.

**Compressing is what would pay,** and it lengthens the pause from 0.08 to 0.36 s. The trial only dropped `has_disk` from the condition for `compresses_` in `storage.cc`, and restored nothing.
`halyard checkpoint export` [now reads such parts](bugs/export-of-a-compressed-part.md). It is still off, since a job on other ranks would expand each old part whole, where it now reads windows, and no test of disks has a field that compresses.

### What stops each miss

- **Processor time.** Compressing takes 0.66 s for each GB, and bare TCP 0.47. Checksums, parity and one copy make that 1.36, before the cipher. So 1.5 is the limit here too. One copy that could go is left, from the opened record into its message.
- **Until it is saved.** The pause is 0.73 s. Then the launchers need 9 processor seconds, and get 3.7 of the eight cores beside six stepping ranks. At the limit above that would still make 2.0 s.
- **A killed rank.** The new ranks start after 0.3 to 0.4 s here, and not 0.8. Restoring takes 0.8 to 0.9 s, of which 0.75 is decoding on one core. Threads would need each column's offset in the stored part, and six ranks on eight cores would gain little.
- **Rebuilding.** The spare takes every byte on one thread, decrypts it and puts it into fresh pages, while the ranks run. We have not separated these. Blocks that are fetched still have all their copies, and come in short messages.

### The patch, once applied

It changes no stored format, no message's bytes and no setting. A `Piece` points into its message, which `unbundle` makes it keep. So the simulator delivers through `unbundle`, as the launcher does. That alone would have ignored a second body, so it also asserts that there is one.

The commits just before and after it ran in turn on a fresh machine, three times each, with three saves in each run.

| Medians and ranges of nine saves | Before | After |
|---|---|---|
| Until it is saved, s | 3.6 (3.2 to 4.5) | 3.3 (2.7 to 3.8) |
| The third saves alone | 4.5, 3.6, 3.2 | 3.8, 3.3, 3.3 |
| Launchers' s for each GB | 1.77 (1.60 to 2.28) | 1.54 (1.19 to 1.74) |
| With the pause | 2.50 (2.31 to 3.02) | 2.22 (1.89 to 2.44) |

So it takes 13% off the launchers' time, and not a fifth. The gain until it is saved is within the noise.

In one profile since, on a busy Zen 5 with 309 MB a rank, the checksums' loop was the largest single item, at about a sixth of the launchers' time. It is the first reader of a part and of each piece, so we think that it waits for memory, and that a faster hash would only pass that on.
No copy was above a tenth. Nothing more was tried, since runs of one build differ by more than any of these could gain.

**Do long pieces harm a poor link?** The window bounds what is in flight, and is as it was, so no queue grows. Three hosts in namespaces saved 33 MiB each as copies, which is enough for pieces of 1 MiB. These are six saves in three jobs of each build.

| Until it is saved, s | Before | After |
|---|---|---|
| 80 Mbit/s, with queues of 60 packets that lose heartbeats too | 7.6 to 7.7 | 7.6 to 7.7 |
| One host at 30 Mbit/s, with a queue of 0.5 s | 20.9 to 27.5 | 20.5 to 28.8 |
| 2% of the packets lost, as the kernel has joined them | 0.39 to 0.87 | 0.28 to 0.71 |

No job restarted or warned, and the slow links carried no more bytes. No real network has carried them, and these ranks did not step meanwhile.
