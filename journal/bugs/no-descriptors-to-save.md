# An accepted job had no descriptors left to save

**Found by** a model tester of 3db911ab, on the store: `accepted-job-has-no-descriptors-to-save`. With no fault, 160 ranks under a limit of 1,024 used up every restart. So did 4,096 under 20,000.

**Cause.** The launcher counted four descriptors for each rank. The store held up to three more: the socket of its call, and two parts. On a disk, every file that waited for its bytes was open too.

**Fix.** The store has a budget, of half of what the ranks leave and at least 32. Beyond it a caller gets a ticket and calls again, and a part is only mapped. A file is opened for its first write.
Counting seven for each rank would have refused jobs that 0.1 ran. A rank also waits while the kernel refuses to pass a descriptor, because the user has too many in transit.

**Test.** `sick.FewDescriptors` saves and restarts the most ranks that are accepted.

**Cost.** Only beyond the budget: a rank hears of its save up to 1 s late, and a restore from memory takes one more copy of the part.

**At size.** `halyard-seismic` on 1,024 ranks of one host, with `--checkpoint-dir` on tmpfs and `HALYARD_FAILURE_TIMEOUT=30s`, recovered from a crash and gave the checksum of 4 ranks. That was on four shared cores, where the first save took about 50 s.
On a real disk that save was still getting on after 200 s, presumably since the store waits behind 256 ranks a core after each sync. With the default timeout a starved rank was taken to have failed. 4,096 ranks have not been run with that option.
