# When to compress

## The problem

`HALYARD_COMPRESS=auto` must compress only where that makes steps faster. On sixteen small machines compression gains 1.6x. Over loopback it halves the rate. The library
cannot tell the two apart by their addresses.

## Options

| | Why not |
|---|---|
| Each edge decides from its round trip or bandwidth | On the lent machines the network is itself a process that shares the cores, so no figure for the link says what fewer bytes would gain. |
| Each rank compresses if it waits for longer than the codec takes | In lock-step every rank but the slowest waits, whether for the network or for a neighbour's arithmetic. |
| Each rank times both ways by itself | One rank's change has no effect on its own pace, which the slowest link sets. And one rank that wrongly stops slows all. |
| An allreduce of the timings | A dozen round trips in the middle of a 5 ms schedule, at 1,000 hosts. |
| **All ranks time both ways at the same step numbers, and gossip the results in their strips' headers** | |

Only the last was built; the others fail on the reasoning given. Ranks merge what they hear by taking maxima, so they converge in any order, and a job whose diameter is longer than an epoch still agrees in the end.

## Details that mattered

- **The cost of a step is its period plus its time in the exchange.** A program that paces itself at 200 Hz has the same period both ways.
- **No periodic trials.** Where raw strips cannot hold 200 Hz, each trial would make about 90 steps late, by our estimate. So the gap between trials grows eightfold, and a change in the cost of the
  way in use, which is free to measure, brings one forward.
- **One stall must not decide.** Single steps on those machines take up to four times the mean. The two longest are dropped, a narrow win must be repeated, and every change is checked again 256 steps later.
  In `tests/halo/policy_test.cc`, with each step's time varying by 50%, 40 runs spend over 94% of their steps on the better way.
- **Noise is the sender's own affair.** A section that shrinks by under a tenth is sent raw for 64 strips, then 256, up to 4,096.

