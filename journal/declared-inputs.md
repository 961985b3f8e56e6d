# Declared inputs, and finished jobs

**The problem.** A checkpoint knew its command, and nothing of the files that the command read. A job that had finished was run again on an edited file, took up step 90 of 100, and gave 110, where the two inputs give 100 and 200.

## Knowing the input

| Option | |
|---|---|
| Watch which files the set-up opens | It is a guess. Logs, libraries and lists of hosts would refuse right jobs, and MPI-IO reads through other ranks. |
| Compare the memory at the loop's start | A model that is only read is not in the state, and a random start differs each time. |
| Times and inodes | They differ between hosts and copies, and an edit can keep them. |
| **A declaration, with size and digest** | Chosen |

Each part's preamble has the member's inputs and the job that saved it. So the label, the manifest and the store know nothing of them, and memory, disks and directories are checked by one piece of code, `checkpoint/resumption.cc`.
Inputs are paired by path, and the rest in order. A set of digests was the first idea, and would have passed two files that had traded contents. After a recut a member may have read any other's part, so a digest of the members' different lists decides.

An input belongs to an object, and inner objects inherit it, since an outer loop may not have saved yet. To give it to the whole process would break a program that declares each shot's gather, and skips the finished shots at a restart.

## Large inputs

The digest is a sum over blocks of 1 MiB, so any number of readers get the same. Members that name one file form a team, and each reads a share.
On a network's file system the team is the whole group: 4,096 ranks read 100 GB once, 24 MB each, by arithmetic and not by trial. Anywhere else it is that host's members. A team across hosts would there read a thousandth of one host's edited copy.
At first we listed the local kinds, so copies under FUSE counted as one file. Now the servers' kinds are listed, and a wrong guess costs only time, as it does for a bucket under FUSE.
Members must also see the same inodes and times, since two hosts can mount different servers at one path. Those alone would not do: FUSE and read-only images can give every file the same.

| A loop's start, on four cores, with the files in the page cache | Seconds |
|---|--:|
| No input | 0.006 |
| 2 GiB, one rank | 0.74 and 0.68 |
| 2 GiB, four ranks | 0.28 and 0.22 |
| A folder of 10,000 empty files, four ranks | 0.11 |

That is the time of `checkpoint.run(int)` under `halyard run --input`. Every restart pays it, since the file may have been edited meanwhile.

Times and inodes also save work: a process does not read a file again while those are as it saw them, and a survey's launcher hands its own digests to its tasks on the same terms. Without that, each of a thousand tasks would read every shot.
A file that is under 3 s old is not remembered, since a second edit could leave its time as it was.

A folder is one input, or each of 4,096 parts would list its files. To name the file all the same, a second sum weighs each term by a number for its file's name. If one file has changed or come, the two differences have that number as their ratio. Otherwise the folder is named.

A survey's launchers read the inputs whole, since the list of done tasks is judged before any rank exists. The digests go into what hosts compare when they meet.

## An edit during the set-up

The library reads an input when the loop begins, and the program has read it earlier. After an edit between the two, the checkpoints had the new file's digest and the old one's work. A restart then mixed both, with status 0.

| Option | |
|---|---|
| Call it a limit, since a set-up that writes its input makes the same calls | Our first answer. But that program is the rare one, and can say so. |
| The launcher notes the inodes and times before each start | It needs no clock, but knows nothing of `add_input`, or of other launchers. |
| Read the input when it is declared | Programs declare it after they have read it. |
| Note the doubt in the checkpoint, and refuse the restore | The refusal would come hours later, and cost the work. |
| Compare the time of the last change with the process's start | That is the time of the fork, so `cp model /scratch && exec ./wave` would always be refused. |
| **Compare it with the time at which the library was loaded** | Chosen. `HALYARD_TRUST_INPUTS` is for a job that makes its own input. |

The time is the inode's `ctime`, which no edit can keep, and those of folders and links count too. It is looked at after our own reading, so the input is listed twice.
A `chmod` changes it as well, so this refusal, unlike that of a changed digest, allows a restart, whose set-up reads the file anew.
A server whose clock is behind hides an edit for that long after the start. A folder above the input that is renamed shows nothing. So the file is [also compared with what was opened](files-that-no-save-sees.md#inputs). An edit before Python's `import halyard` is not seen.

## Finished jobs

With no declaration, a finished job's checkpoint is refused. Otherwise the commonest case would stay wrong, and a killed job must still resume with no option.

| Who marks it | |
|---|---|
| The loop's end, or `halyard_finalize` | `./a && ./b`, killed in `b`, would be refused in `a`. So would a program that fails as it writes its result. |
| A last save with a flag | It writes the whole state again, and the launcher cannot do it for a directory. |
| **The launcher, by an empty file that names the saving job** | Chosen. Under another launcher the first member does it, in an exit handler that sees status 0. |

A job that ends with 65, for a file in doubt, has finished too, and is marked.
A job may resume from step 90 and finish without saving, so it also marks the checkpoint that it went on from. Work with a description or an input gets no mark, since nobody would ask for it.

**Cost.** A program that stops early with 0, to be run again, must now declare something. Our own tests do that throughout, so the harness declares `/dev/null`, and `inputs_test.py` takes that away.
So do the scripts of three fixed bugs, which now need `HALYARD_INPUTS=/dev/null`: `restart-leaves-the-last-save-out-of-the-directory`, `masked-field-cannot-resume-on-other-ranks` and `restored-backup-is-overwritten-by-the-damaged-file`.
Their programs make the same calls as that of `finished-job-resumes-on-new-input`.
A launcher that is killed between the job's end and its mark leaves a job that counts as interrupted.

## The examples

`halyard-seismic` and `halyard-rtm` already have a digest of the speeds that they have read in their descriptions. A new model then starts afresh on used disks, and the same speeds in another format resume.
Declared files would refuse both, and read the model twice. So they declare only that they have no further input, as the Devito binding does.
