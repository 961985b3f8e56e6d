# A job went wrong on another shape, or on other people's machines

Models found these, testing 37323776 as its users would. Each is a script in [the ledger](../../tests/open/README.md).

| Page | The rule that it follows |
|---|---|
| [Swapped fields, and traces of another length](recut-took-state-unchecked.md) | Whoever receives a piece of state checks it. |
| [Unused ghost cells](recut-fills-unused-ghost-cells.md), of which a part is open | A restore gives each byte a calm run's value. |
| [Snapshots of two shapes](shrinking-mixed-the-ranks-snapshots.md) | A job with files of single ranks keeps its shape. |
| [A new shape could not go back](new-shape-could-not-go-back.md) | A shape is on trial until it has saved new work. |
| [A balanced job could not resume](balanced-job-could-not-resume.md) | A job can always resume what it has saved. |
| [Guests, relays and ranges](resized-job-followed-its-command.md) | What depends on the size comes from the present shape. |
| [Deadlines](deadlines-and-saves.md) | A deadline excuses only time in which something moves. |
| [A drain in an inner loop](drain-in-an-inner-loop.md) | A move repeats no step. |
| [Free memory](free-memory-was-misread.md) | A figure that cannot be read is unknown, and not zero. |
| [Slurm, `make install` and `halyard trace`](three-tools-in-other-places.md) | |
