# How does a job start with a host missing, and never twice?

One of four hosts was dead at the launch, and the other three and a spare ran nothing (`missing-host-stops-the-start`). Among 1,000 machines that is the usual launch.
But waiting for every host was also what kept a second job from being founded, and what brought every disk to a resumption.

## The choice

The hub founds the job with an *absent* founder for each missing index: a token that no launcher has. The record then loses it as it would any silent host.
So giving its ranks to a spare, waiting for its disk before going back, refusing rank 0 an input that only it had, and taking the real host in later are all code that was there, and that the simulators cover.
The others start no rank beside an absent host, and its loss uses no restart.

| Option | Why it was not taken |
|---|---|
| Put the spare in the roster at that index | It was the first plan. The record would not know that a disk was missing, so a resumption would go back or start afresh at once. A spare in place of host 0 would give rank 0 its own input. |
| Start with guests if there is no spare | A mistyped `--hosts` would run at half the speed, in silence |
| Give up on the host at once | Hosts may start 30 s apart. The wait is half of the start-up timeout. |

It costs about 3 s more than putting the spare in the roster would, since the absent host's silence and lease run out as a real one's do.

## No second job

- **Two at once.** A short start needs most of the hosts, and most of those that will be keepers. Two such sets share a launcher, which pledges itself to one job.
- **Beside a job that can be heard.** The hub must be 10 s old, by when any running job has called it, and must have no member of any job among its callers.
- **Beside a job behind a cut.** Most of that job's first keepers are here with new launchers. If they all ended before its keepers changed, it has no majority for ever. Otherwise one of them saw a change.
  So a launcher now leaves its note as soon as a first keeper is replaced, and not only once most are. Such a note holds back only a short start.
- **A wrong guess:** that the note alone was enough. The usual case is a job that lost a host, was killed whole, and is launched again with that host still dead, and the note refused just that.
  The keepers' own notes settle it: if half of one set of keepers have ended, knowing no later set, the job is over.

## What has no fix, and so must be asked for

Machines that come back with empty disks, behind a cut from their job, cannot be told from a first launch. That used to take every host, and a short start made it take only most of them. A new secret for each job does not help, since these are the same job's commands.

| Option | Why it was not taken |
|---|---|
| Wait longer | A cut can outlast any wait. |
| Ask the missing hosts, or the spares that run the job | Their addresses were on the disks, and they are behind the cut. |
| Take the shared directory's claim as the witness | Most jobs have none, and it is taken only when the program runs. |
| Warn, and start | Two jobs then write the same files, and both may exit with 0. |

So a short start needs `--allow-missing` on every host that is there, and without it the launchers give up and name that option. A job on loopback needs none, since no cut can hide an earlier one there.
A keeper that ends within milliseconds of a change may not have noted it.

The tests are `ShortStarts` and the classes of `tests/mesh/missing_test.py`.
