# A save at size: fewer bytes, and what the rest costs

## A question for real machines

By [the model](save-cost.md#the-roofline) a save's traffic takes 110 ms of a host's two cores, yet it is committed after 0.8 s and costs 0.3 to 0.5 s. Is the rest TCP's, the slowest machine's, or ours?
One machine has no tunnels, so we ask 32 two-core machines, the fewest that use the wide code, to send a save's bytes over bare sockets, with each congestion control and several codes.

## A second question

What share of the time is useful with 64 MiB on each of 32 ranks, on sixteen machines that lose one each minute? Sixteen more run the same job with no faults and no saves, for its checksum.

## A third question

On 490 machines one of them set the pace nine tenths of the time. What does a save cost if such hosts are relieved of their shards? One machine cannot say, since its launchers are all alike.
We ask 128, the fewest on which a host can be relieved, and let one job take four ways of saving in turn. A second job then loses hosts, for its checksum.
