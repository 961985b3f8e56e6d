# The new code for files spun in `halyard_finalize`, and aborted when memory was short

**Found by** the first whole run of the tests after the code for files was rebuilt. Neither was released. Each author had run only the suites that seemed near their change.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After any `HALYARD_MISMATCH` on the world, `halyard_finalize` spun for ever, in over a hundred tests | The barrier repeats its rounds after a mismatch. The ranks now compare their files between two of those, by a call that such a world refuses for good. | The comparison is tried once. If it is refused, each rank judges its files alone. | `collective.Barrier.IsNotMetByASync`, and the rest |
| `halyard_checkpoint_destroy` aborted when an allocation failed | A destructor put the object's last saves into a set | With no memory the object's entry stays, which keeps the same bytes | `allocation.checkpoint` |

**What is left.** After a mismatch on the world, a file that several ranks have written is judged by each one's own log. **Cost.** None.
