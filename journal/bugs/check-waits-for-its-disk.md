# `halyard check` took a wait for its own disk for a late answer

**Found by** the project's own tests.

**How it showed.** `faults.one_host` and `faults.spares` were both told about 25 s late, at the same time, while a large tree of files was being deleted. With the records in a FUSE folder whose server is stopped
for 12 s, the first failed in the same way. That the first stall was the disk's is likely, and cannot now be proved.

**Cause.** A worker writes each record between two calls, and looks for the stop file there too. While the disk held it, it made no call, and the judge did not know. The page that it shares with the injector was a mapped
file on that disk. The injector wrote its own record under a lock that the launcher takes at each exit, and could pause a process that had exited and was not yet reaped.

**Fix.** A worker records each wait of over 0.5 s in `RANK-START.waits`. The judge treats just that time, of just that process, as it does computing: the answer is due at its next call. The pages are in memory.
The injector hits no process that is waiting for the disk or has ended, and leaves out the faults that came due during a stall.

**The first fix was too loose,** as a reviewer found. Time spent waiting for a core counted as a wait for the disk, any wait waived its group's Apart check, and the report showed none of it.
Now only time in which the thread could not run is a wait, Apart's clock merely stands still meanwhile, and the report lists each violation that a wait has excused, and each fault that was left out.
The fault tests fail on any such excuse, as they did before there were any. They keep the records in memory if there is room, so that no disk holds a worker up.

**Tests.** `check.SlowDisk`, and in `check` the cases that name the disk. Both scenarios pass on the stopped FUSE folder, with stalls of 12 s and 25 s.

**Cost.** Two more readings of the clock for each record, and ten of `/proc` a second. A run that meets a stall has fewer faults.

**Tried.** A thread that writes the records would lose the last of them at each kill, and the judge needs those. Records in memory would limit a run's length.

**What is left.** A process that is killed from outside during such a wait cannot record it, so an answer that it was due is counted as missing. [The library's own waits for a disk](restore-on-a-stalled-disk.md) are not excused.
