# The sealed step, and shorter restarts, at size

## The questions for real machines

A step waits for the slowest machine, and a restart for the slowest in each round, so neither can be judged on a few dozen.

1. On 216 two-core machines with four ranks each, what does a sealed wavefield make over the floor, exact and rounded, [in turns](taking-turns.md)? And beside 48d5a931, and at 0.1% loss?
2. What does the solver make over its twin there?
3. With 4,096 ranks and a host lost each minute, how much of the time is useful, and is the checksum that of a calm run?
4. Which is the largest job that holds 200 steps a second, of 8, 27, 64 and 125 machines?

A first run left 1 to 3 open, so we ask again on 216 machines and three spares, the fewest that the targets allow.
