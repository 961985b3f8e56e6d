# Seeing small gains

## The problem

Real machines' rates [moved twofold in a quarter of an hour](step-at-size.md#a-quieter-216). Programs that took turns every ten seconds gave a wavefield 0.98 to 1.96 of the floor, so no gain of under a third could be seen. What is left to gain comes in pieces of 5% to 20%.

## The design

`halyard bench halo --variant` plays rounds, in which each variant has one turn of 50 timed steps, in an order that is drawn afresh.

- **A turn has untimed steps at both ends.** The first warm the caches and TCP's window, and let the slowest rank's pace cross the grid. The last keep a rank that has finished from leaving its core to one that is still timed.
- **The ratio is that of the summed times,** since stalls count in a job. A median of the rounds' ratios would have a smaller error, and would hide them. The interval comes from each round's departure from the ratio.
- **The floor moved into the benchmark,** and the separate program went. It gets its neighbours, its shared memory and its addresses from the job, so it has the library's placement by construction, on unequal hosts too.

| For what a process cannot change, such as a setting or the build | |
|---|---|
| A switch in the library for each | Test code in the product, and no way to compare builds |
| Stop the idle jobs with a signal | Their failure detectors would have to be off, which changes what is measured |
| Children that join through `halyard_init`'s callback | No ports are needed. But they have no launchers, and imitated hosts become one. |
| **Whole jobs side by side, whose ranks sleep on a pipe** | Chosen. Idle jobs go on sending heartbeats, which every variant pays for. |

Another build brings its launcher and library, but its ranks run the present benchmark. So all do the same work, and a release that knows nothing of turns can take them.

## The question for real machines

On 27 machines of two cores: how wide is the interval after a minute or two? Do two copies of one variant agree within it? What do the idle jobs cost? One machine cannot say, since its noise is not theirs.
