# Small faults of the Python package

**Found by** a model tester of 3db911ab's Python package.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| None | `allreduce([2**63, 1])` gave rounded floats. | NumPy makes floats of a list that needs both kinds of 64-bit integer. | `OverflowError` |
| None | After `rejoin`, arrays from an old halo's `inbox` and `outbox` showed the new halo's strips. | Their pages were kept only at `finalize`, so the addresses were used again. | The pages that the program was given stay, however the job ends. |
| None | `abort(256)` gave status 0 if no launcher heard it first. | The caller exited with the low byte. | It exits with 1, as the job does. |
| `finalize-in-a-destructor-fails-a-good-job` | Status 1 | The exit handler finalized a second time. | It accepts a job that has ended. |
| `ctrl-c-is-dead-after-init-on-another-thread` | Ctrl-C did not end a barrier. | Only the main thread's `init` started the watcher. | Any thread's does. |
| None | Under `asyncio.run`, the first Ctrl-C did not end `halyard.wait`. | That handler only cancels the task, which learns of it at its next `await`. | The wait raises `CancelledError` after its present slice. |
| `masked-field-cannot-resume-on-other-ranks` | `Mismatch` | The mask is an entry of its own, which nothing marked. | It gets each mark that its array gets. The mask of records, or of a field that is not in C order, is still refused. |

**Tests.** `python.Values`, `.LateCalls` and `.Masks`.

**Cost.** Each `rejoin` keeps the old inboxes and outboxes until the process ends, as it does the old symmetric arrays.
