# Two needless refusals

**Found by** [the half-way check](../half-way-check.md). Neither changes a result. The first is fixed: a shot's loop now has its `Shots`' name and description in its own name (`python.ChangedModel`). The second is open, and has no expected failure in the tests.

| Program | What happens | Cause |
|---|---|---|
| Two `Shots` with different names, whose first sums have the same arguments | The second's first `steps` is refused: "another checkpoint object of these members has had the name". | `Identities::claim` goes by the steps of the loops around an object, and not by their names. |
| One that adds its entries in another order at each start | It restarted, but a resizing failed. | A recut needed the entries in the saved order. [Fixed](recut-took-state-unchecked.md). |
