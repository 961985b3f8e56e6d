# Guests that went home threw away unsaved work

**How it showed.** A spare came for guests whose program did not save. After `HALYARD_STARTUP_TIMEOUT` the job moved anyway, and went back to its last checkpoint, though nothing forced that move.

**Cause.** The deadline [had been kept for guests](../slow-hosts.md#a-move-that-threw-the-work-away), because one group may save and stand still while another on the same hosts never saves.
Each host then reported only that it was busy. By reading, a slow host's move, which had no deadline, could hold such a group for ever.

**Fix.** A rank reports when any of its loops begins to stand still. The time of a move for speed, of either kind, runs only while one does. Until then waiting costs nothing.

**Test.** `record.unsaved`, whose ten seeds all failed without it. `moves.SlowGroups` is unchanged, and has real ranks of which only some stand.

**Cost.** Guests that never save stay where they are. Once one group stands, another that does not save in time still goes back to its checkpoint.
