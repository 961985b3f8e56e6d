# Hundreds of checkpoint objects on local disks crashed a launcher

**Found by** a model tester of 3db911ab, by reading. There is no script.

**How it showed.** A job on 64 hosts saved and destroyed over 200 objects, none inside a loop, and was killed. In the next job, on four cores, a launcher failed its assertion that no message has over 16 MiB. The files stayed.

**Cause.** A host reports each checkpoint on its disk, and each receipt named up to 48 holders. A courier then put all the reports that it had into one message.

**Fix.** A report has each list of holders once, and a courier begins another batch after 2 MiB. News that does not fit is replaced by a copy of the record.
A report or an entry of over 12 MiB, which takes tens of thousands of objects on a few hosts, ends the job with the reason and leaves the files.

**Test.** `ManyObjects` in `store_simulation`. With the fix the job above began to resume and no launcher failed, but it was stopped after 75 s, before its 50th object.

**Cost.** None.

**What is left.** Such a resumption is slow, since each host repeats its report until the ranks have asked for every object in it: `known_bug.resumption_beside_many_objects`. Objects that are made inside a loop do not count, since [their files go](disks-that-stayed-full.md).
By calculation, the record itself passes 16 MiB with some 30,000 objects. A launcher that joins then gets no copy, and takes no part.
