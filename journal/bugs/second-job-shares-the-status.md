# A second job's launcher shared the first job's status

**Found by** the outside check of the promises.

**How it showed.** A job had lost host 2, and ran on. The same job was started again. Its launchers 0 and 1 ran nothing and exited with 1, but its launcher 2 exited with 0.
If the first job had lost every one of its first hosts, they all did.

**Cause.** Each launcher judged alone, and by itself one looks just like a host that has come back, which is promised the job's status.

**Fix.** The hub tells the late launchers when there is one for every index, and how far apart they came. It counts those that were waiting at a new hub before the running job called it, which it used to miss.
If any of those indices was never lost, they are a second job. If they came within `HALYARD_STARTUP_TIMEOUT`, and so could have begun a job, they may be one. Either way each that has run nothing exits with 1.

The first hosts, if they all come back together, say exactly what a second job's launchers say, on the same machines and disks. So one of two promises must give way: that 0 means that the work was done, or that a host which
comes back gets the job's status. The second is the lesser. Such launchers still stand by, and one that is needed gets the job's status.

**Test.** `launch.SecondJob`, `launch.EveryHostLost`, and `HubTest.AFullSetHasThoseThatCameBeforeTheRunningJobCalledAndSaysHowLongItTook`. `known_bug.first_hosts_return` shows the promise that gives way.

**Cost.** One more message between launchers. First hosts that are all restarted together without `--spare`, and are never needed, exit with 1 though the job ends well.
The audit's *lives* met that in one trial of 53, where the start-up timeout is 16 s and three hosts came back 8 s apart.
