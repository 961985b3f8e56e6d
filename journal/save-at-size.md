# A save at size: fewer bytes, and what the rest costs

## A question for real machines

By [the model](save-cost.md#the-roofline) a save's traffic takes 110 ms of a host's two cores, yet it is committed after 0.8 s and costs 0.3 to 0.5 s. Is the rest TCP's, the slowest machine's, or ours?
One machine has no tunnels, so we ask 32 two-core machines, the fewest that use the wide code, to send a save's bytes over bare sockets, with each congestion control and several codes.
