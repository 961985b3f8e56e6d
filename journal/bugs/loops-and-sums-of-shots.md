# A shot's loop saved or resumed the wrong state

**Found by** models that tested 37323776 from outside. The tests are in `tests/python/shots_test.py`, and each fails without its fix.

| Script | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| `shots-steps-saves-an-abandoned-array` | 71 for 300, with no fault | For speed, rebound entries were looked for in two steps of 256, but any step may save | Every step has the checks | `RefusedSums` |
| `named-shot-loop-resumes-another-model` | 150 for 200 | Only the default name had the digest of the sum's arguments | Every object that is made inside a shot has it, the program's own too | `ChangedModel` |
| `shot-that-catches-exceptions-turns-a-lost-loop-into-inf` | A misfit of `inf`, with status 0 | The manual tells a shot to catch its exceptions, and it caught its loop's too | An error from the loop's object is raised again when the shot returns | `RefusedSums` |
| `lost-shot-loop-ends-an-inversion` | Status 1, though the directory had every sum | The loop's object lacked `start_again_if_lost` | It has that. The shot is repeated. | `LostShot` |
| `inversion-that-outlives-a-full-disk-cannot-restart` | `EOFError` at every restart | A sum whose save had failed was counted, and never got a record | Asking again goes on with the same sum, from that round | `RefusedSums` |
| `shots-sum-wraps-integers-and-ors-booleans` | -294967296 for 4,000,000,000 | NumPy's own `+` | Both are refused, as by `allreduce` | `RefusedSums` |

**Cost.** A step of a loop that has an object takes 5.1 to 6.2 µs, from 0.4 to 0.5: 300,000 empty steps, three runs of each in turn, on busy cores. Shots of under a second have no object, and pay nothing.
A check of the entries' identities alone would cost a tenth of that, but misses changed shapes and bindings. To get the time back, the library would have to call the checks just before it saves.

A shot's own checkpoint that 0.3.0 saved under a name of the program's is not found, so that shot is repeated once.
