# A repair that could not end hung a drain, or hid a loss from `start_again_if_lost`

**Found by** model testers of the store's redesign, as leads. A developer reproduced each in the simulator.

| How it showed | Cause | Fix | Test, in `Damage` |
|---|---|---|---|
| A resumed job restarted with both of its steps damaged. It got "too few of the hosts answer", with `HALYARD_NO_RESOURCES`. | The older step had yet to be spread, and any failure of that counted as a lack of resources. | The record marks it as missing, so the ranks hear of a loss. Its files stay. | `ARestartThatFindsBoth...` |
| A drain never returned if a part was damaged on every holder. | Only a full disk counted as an obstacle. | So does any error of a repair. | `ADrainIsRefusedIfAPart...` |
| Nor did it if a lost machine had left a checkpoint with too few disks. | The leaver's files are kept for that machine's return, with no end. | That is an obstacle too. | `ADrainIsRefusedWhile...` |

After `HALYARD_STARTUP_TIMEOUT` an obstacle [fails the command](drain-never-returns.md), which names it. The machine stays as a spare.

**Cost.** A drain is also refused if a repair has failed once, and its next try takes longer than that timeout.
