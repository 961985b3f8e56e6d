# A healthy process could not rejoin

**Found by** a model tester of the core of 3db911ab.

| Script | Cause | Fix |
|---|---|---|
| `prompt-rejoin-times-out` | Each caller counted the timeout from its own call | The launcher counts it from the next incarnation's start |
| `prompt-rejoin-times-out-on-several-hosts`, from a model tester of that fix | Each host counted from its own start, which a late survivor holds up only on its own host | Each counts from when no host has a process of the last incarnation |
| `two-hosts-cannot-rejoin` | A rank that had lost its majority was at fault, and was killed | It may rejoin while its host keeps its lease |
| `known-briefly-paused-rank-is-killed` | A rank that was stopped at a closing was killed, unless an exit explained the closing | One that will rejoin is killed only by its own verdict, or a long stop |
| `rejoin-refused-after-failed-finalize` | `halyard_finalize` forgot the options before it knew its status | It keeps them after `HALYARD_PEER_FAILED` |
| `rejoin-beside-a-thread-keeps-its-port` | An incarnation was kept for good if another thread was in a call | `halyard_rejoin` waits up to 2 s for those calls to fail, and frees it |
| `is-out-says-no-after-a-long-pause` | `halyard_is_out` did not confirm the lease | It does |

**Tests.** `checkpoint.Rejoin`, `.RejoinLate` and `.Woken`. **Cost.** One store in each call that fails. A process that is out, and computes on, now holds up a restart as any other with `will_rejoin` does.
