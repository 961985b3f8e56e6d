# Checkpoints in a directory

They must survive SIGKILL and a power loss, on a file system that the hosts may or may not share, and a fenced process that wakes must not spoil them.

This is the first design. [The second](files.md) replaces its mark of a whole checkpoint, and its rules for a process that wakes.

## No commit record

The usual design has one process write a manifest after a barrier. With local disks that manifest is on one machine, which may be the lost one. So a
checkpoint is whole if every member's state can be read, and a restore tries the generations from the newest down. Each file is synced, renamed, and its
folder synced. The two newest are kept, and the third is written beside them, so a full disk can spoil only the new one.

Without a manifest, "the job died in its first save" and "the files were lost" look alike. The first must start afresh, and the second must be an
error. So each file says whether an earlier checkpoint was whole when it was written.

## A process that wakes

The library fences a dead incarnation's writes to memory, but nothing fences its writes to a shared disk. Two rules make them harmless. A generation's
name has a random part that is new at each restore, so the old process can only write a name that nobody will use. And a process removes only
generations older than one that it saw saved, apart from the one before that.

## Local disks

Member 0 leaves a marker at each restore, and the directory is shared if all can read it. If it is not, each file also holds the shards that its member
keeps in memory. Loading files then recreates a generation in memory, and the restore from memory does the rest, with no second algorithm. It costs 2.25 times
the bytes on disk.

Our first version assumed that a machine comes back with the index that it had. But each spare that takes over changes that, so after three losses the
same commands would have found too little and **started from step 0, with every file intact**. Now a machine's members share out the folders of members
that run elsewhere, and send what they find.

On sixteen machines and two spares with local disks, we cut off a host, drained one, had one moved for being slow, and cut off another. Then all lost power,
which drops unsynced writes. The original commands resumed at step 2,300 within 2 s of their start.

## One folder for each member

A flat directory is easier to read. But removing old files means listing it, and 4,096 members would each list 12,000 names at every checkpoint.
