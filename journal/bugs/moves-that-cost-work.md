# Three kinds of move threw work away

**Found by** model testers of 3db911ab, whose parts were the launcher and the tasks.

**How it showed.** `drain-gives-up-a-long-save`: a save was cut off while it moved. `notice-to-an-idle-host-restarts-a-finished-task`: a host with no process left restarted the others. A lead said that a spare's arrival restarts a job with no loop.

**Cause.** A move's deadlines ran during its save. A finished share counted as ranks to be moved. Ranks with no loop counted as ready for a move that nobody needed.

**Fix.** The deadlines stop while a store reports that the world's parts are getting on. A finished host leaves, and the record remembers that it had finished.

**Test.** `sick.LongSaveOfADrain`, `sick.FinishedHosts`, and `Moves.*` in `record_rules`.

## A healthy host that was replaced

`sick.LongSaveOfADrain` once lost a healthy host under load, and its timeout was raised from 8 to 20 s. It is 8 s again, and passed 26 of 26 runs under load, now that a store does not count its own backlog against its peers.

At 4 Mbit/s and a timeout of 9 s, a plain save still lost a host in 10 of 35 runs. We guessed that acknowledgements queue behind the holder's own save, and built a fix. That was wrong, since they have another connection.
A trace showed one starved TCP connection taking up to 10 s for a single piece. See [a very slow way](very-slow-way.md).

## A spare's arrival

A later model tester, whose part was the core, showed the lead with `spare-restarts-a-job-that-is-writing-its-result`. Ranks that waited in `halyard_finalize` counted as having saved, so rank 0 was killed in mid-file 10 s later, and the job began again at step 0.

**Fix.** A host now says when a move would lose work that no save is going to keep. A move for speed then waits until some loop stands still. A drain gives a last rank `HALYARD_STARTUP_TIMEOUT`, and not 10 s.

**Test.** `sick.LateSpare`.

**Cost.** A program that saves in its own way keeps its guests, unless the spare comes within a minute.

**Still open:** a program with no loop can lose that first minute, as `known_bug.spare_restarts_a_job_with_no_loop` and the script's `MODE=noloop` show. We tried never moving such a program. The guests of one that saves in its own way
then never go home, even after a short cut, which five fault tests demand. The launcher cannot tell it from one that saves nothing.

## A group with long steps

A group that had not begun its save 10 s after another had saved went back to its latest checkpoint. It may be waiting for ranks that stand still, so some limit is needed.

**Fix.** During a move, each launcher reads its ranks' status pages. The 10 s run only while every rank stands still or waits in the library. Otherwise the limit is `HALYARD_STARTUP_TIMEOUT`, as for a job of one group.

A model tester of the core showed the opposite fault with `drain-stands-a-minute-behind-a-finished-group`. The 10 s began only once all of some host's ranks stood, which never happens if groups share the hosts. They now begin with the first loop that stands.

At first any thread that stood or waited made its whole process count as waiting, as a model tester showed with `drain-repeats-a-second-threads-steps`. Each wait now names its thread, and every thread that has begun a loop must be accounted for.

**Test.** `checkpoint.SlowGroup`, and `Moves.*` in `record_rules`.

**Cost.** A group that waits for another inside MPI, or by polling its own memory, looks as if it computed. Its job stands for 60 s, and not for 10.

## A loop that has ended

**Open,** in `known_bug.move_repeats_an_ended_loop`. A move restarts every rank, so a group whose loop has ended repeats the steps since its last save, or all of them if it has destroyed its object.
No save can be made when the move comes, since the program may have changed or freed that memory. The same holds for a group that waits for another in mid-step: `known_bug.checkpoint.LoopThatWaitsForAnotherGroup`.
Saving at the end of every loop would cure the first case, at the price of a whole save for each loop, inner ones too. It was not kept: a program need not leave a state there from which a step could begin.
[The trial](../trials/save-at-a-loops-end.patch) saved at the last step plus one. The expected failure passed, and eight cases of `archive.OneDirectory` failed, since a finished job then resumes at a step that the program never named.
That number is also a guess, which is wrong for a loop that counts down or leaves early.
