# Judging compression, checkpoints and spares

**The problem.** `halyard check` knew only puts. The promises Exact, Saved and Apart, and the rules for spares and drains, were tested only by those who wrote the features.
The judge was to be written from the contract and the public headers, and to read nothing but records.

## The choices

- **A second load, not more kinds of traffic in the first.** The load of puts recovers by hand, and its seeds and timings are those of existing fault tests, which must not change.
- **State that any process can verify.** A real stencil's state can be checked only by running it again without faults, and then a difference says nothing about which restore was wrong.
  Here the state is a function of the rank, the step, and a digest of the epoch in which each step was computed. So every restore is checked at once, byte for byte. The digest makes a step differ
  from its own repetition, which is how a dead incarnation's late shard would show.
- **Losses are counted from who is missing, not from the list of faults.** At each epoch the members gather their incarnations and hosts. A checkpoint must survive if the processes that
  held it and are no longer there lie on no more hosts than its level names. This needs no clocks, and one host's records suffice. It is lenient in one way: a rebuild counts only once it has been reported.
- **Faults name machines.** Once spares exist, "host 3" is a different machine at different times. Naming the index would let a fault on the old machine excuse a false failure on the new one.
- **The phase that a fault hit is worked out from the records,** not taken from the fault's name. That was needed: of 39 faults that aimed at a rebuild, at most 19 hit one, because the library
  waits up to 0.5 s for the rebuild inside the restore. One run now has 16 MiB of state on a slow link, to stretch it.
- **Power loss** is ext4's shutdown call on a loop device, without a flush of the journal. Killing the job alone leaves the page cache, and would pass with no `fsync` at all.

## Which bugs it notices

`check.PlantedBugs` keeps the first group in the test suite, by preloading a library. Unit tests on altered records cover two launchers with one index, two processes with one incarnation,
members with different steps, and a group that does not recover or finish. The second group was planted by hand in the library, once.

| Planted bug | Reported as |
|---|---|
| Signalling NaNs are made quiet; subnormals are flushed; negative zero loses its sign | Exact, each |
| One byte of an array is not kept; a step is reported saved too soon | Saved, each |
| A group stands still after a verdict in another | Apart |
| A kill is recorded as a drain | Drain |
| The parity shard is zeros | Saved, when two hosts were lost |
| A member reports a checkpoint saved without waiting for the others | Saved, in eight losses during a save |
| A file is not synced; a directory is not synced | `power-loss` fails, each |

## What it found

No wrong byte, lost checkpoint, repeated step or late answer. [The counts](campaign-record.md).

One fault in the launcher, in 4 of the first campaign's 10 runs with spares. Two machines that had held one index in turn came back at the same moment, one of them serving the rendezvous.
Its new hub had not yet heard that the job was running, took them for a mistaken duplicate, and ended one for good. That refusal is now final only after 10 s. The same seeds then passed.

## Wrong guesses

- The judge held that an error which names a later fault does not answer an earlier one. Then two hosts were lost 46 ms apart, and every rank was told after 2.25 s, of the second. Silence counts from the last
  heartbeat, so either can be found first. Within one heartbeat period the judge now accepts either name, by the earlier fault's deadline, and only if the group went on to resume.
- The first run reported thousands of wrong bytes. The load varies the rounding mode between ranks, and the epoch's name was a time multiplied by a million, which then differed by one.
- The first state changed wholly between any two saves, so it did not exercise saves that send only what has changed. Two runs now save at every second step.
- Not covered: moves off a slow host, which these runs switch off; directories local to each host; real machines; and compression between different kinds of processor.

## The load and the judge in version 0.2

Each group exchanges six strips a step through a typed halo object, saves a checkpoint every 50 steps, and runs inside
`halyard_checkpoint_loop`. Strips are compressed only over TCP, so on one machine set `HALYARD_PATHS=tcp` and `HALYARD_COMPRESS=on`.

- **The strips** hold floats, doubles or bytes: mostly a wave, and at times noise or zeros, or with NaNs, infinities, subnormals and negative
  zeros among them. Neighbours run with different rounding modes, and some flush subnormals to zero.
- **The state** is two arrays that swap roles, and each step rewrites an eighth of it. It depends on which attempt computed each step, so a step
  differs from its repetition. After a failure it is overwritten, before the restore.
- **The faults** are the first table's, but for the floods and `pause-10s`, and also `kill-in-save`, `pause-in-save` and `kill-in-restore`.
- **Three more must be asked for.** `kill-beyond-level` kills all of a group but one member. `full-disk` keeps the file system of `--checkpoint-dir` full for
  1.5 s, and refuses one that is larger than 1 GiB. `kill-on-full-disk` does both at once.

| Promise | What must hold |
|---|---|
| Exact | Every bit of every strip is what its sender wrote. |
| Saved | After a restore, every byte of the state is that of the step that was given, and all members have the same step from the same attempt. That step is no older than the latest that any member was told was saved, unless more hosts and more ranks have been lost since than its level names. |
| Saved, beyond the level | All members are told the same origin, and not that nothing had been saved. The step is no older than the latest that was reported to be in the directory. |
| Saved, on a full disk | A save that misses the directory is followed by an error, at the same step at every member. There is no such error at other times. |
| Spares | No two processes join as one incarnation. No two launchers hold one host index in a group. |
| Drain | If drains were all that happened to a group, it resumes from the step at which it stopped. |

Answer, Apart and false failures are judged as before. A member that is already inside `halyard_checkpoint_loop` need not be told of a
second failure. With `--json`, each fault's `phase` says what its group was doing: `steps`, `save`, `takeover`, `restore` or `rebuild`.
