# Guests, relays and ranges followed the command line

**Fixed.** Models found these, testing 37323776.

| Test | How it showed | Cause | Fix |
|---|---|---|---|
| `resized-job-has-no-room-for-guests` | After `halyard resize -n 21` from 3, a lost host ended the job with "no host had room". | Guests were capped at the first `-n`. | The cap follows the record's shape. |
| `job-grown-from-two-hosts-has-no-relay` | After growing from two hosts to three, a cut evicted a rank. | The command decided on relays. | A launcher starts its relay when the shape first has three hosts. |
| `range-refuses-to-shrink-without-room-for-guests` | With no room for guests, a job that lost a host before its first save waited out the start-up timeout, and ended. | Only a save says that the state can be cut anew. | Guests still come first until then. With no room for them the job shrinks, and the restore judges the checkpoint. |
| `range-refuses-a-drain` | The same job refused a drain, though a notice shrank it. | Only the present shape was laid out. | A shape in the range counts as room. If the drain's save then shows an obstacle, the drain fails. |
| `one-lost-host-shrinks-a-job-to-its-minimum` | Five hosts of 17 ranks lost one, and shrank to two. | The range avoided every number of ranks with a large prime factor. | It looks only at the factors of the number of hosts. |

Shrinking with no room for guests leaves no way back. So a drained host stays until the smaller shape has stepped, and after a loss a shape that fails is followed by the next smaller one. `resize.RangesWithNoGuests` tests both.

A job that has never saved has nothing to lose by an exit with 0, so on trial that still counts as its end. Otherwise a program with no loop could never succeed after shrinking.

**Cost.** None was measured. A job on two hosts still has no relay thread.
