# Rank 0's replacement read an empty input, or another

**Found by** the review of `1ca4a8b`, which wrote the script.

**How it showed.** `replacement-reads-empty-input` (K7): the replacement found the pipe empty, used its defaults, and the job exited with 0.

**Cause.** A pipe was handed over as it was. On another machine, an input that had not been copied was replaced by that launcher's own.

**Fix.** With `--restarts` the launcher relays a pipe, keeps it, and sends a copy to the others once it has ended. A large file is known by its digest.

Where the input cannot be had, refusing the replacement would end the many jobs that never read theirs, as under `ssh`. A descriptor that gives an error would not do either: most programs take that for
the end of the file. So the rank gets a full pipe of one byte, with no end. The launcher sees it become writable when the rank reads, and gives the rank up. The rank can see that byte, a zero, in the moment before it is killed.

The first relay read ahead of the rank. A review showed that `while read shot; do halyard run ...; done` then skipped every shot but the first, with status 0. So the launcher only peeks, and takes
from its own input what the rank has taken.

**Test.** `launch.Input`.

**Cost.** Up to 64 MiB in host 0's launcher, and one more copy of each byte of a pipe. A pipe passes 4 KiB at a time, at about 60 MB/s. A large file is read once more at the start.

**Found in a second review.** A rank that enlarged its pipe was fed bytes twice once the input passed 64 MiB, and an input that could not be read failed a job that never read it. Both are mended, with tests in `launch.Input`.
