# A notice while the whole network was down ended the job

**Found by** the check of the promises.

**Open until `d20d084`.** Five hosts and a spare ran a plain checkpoint loop. Every packet was dropped for 5 s, which put every rank out, and one host was given notice 0.5 s into that. No replacement was admitted, in 17 of 17 runs.
In 11 that launcher stayed, and the spare took its index. In the rest it left within 1.5 s of the healing. The one that was watched to its end exited with 1 after 60 s, and the checkpoint in memory went with it (P60, P113, P119).
The job went on from that checkpoint with no notice, with a notice just after the outage, and with only that host cut off, in 6 runs of each.

**Cause,** by reading. With no member left, replacements start the job afresh only if every rank was seen to exit. The leaving launcher has seen that, and is still there when the network heals.
But `Drains::follow_stopped_ranks` tells the others only once, during the outage, and nothing acknowledges or repeats the message.
And it gives up if nobody has answered within `kLeavingTimeout`, 3 s, though most of its notice is left. It is then [a host that is lost while no rank is left](no-rank-left.md).

**Test.** `known_bug.notice_in_an_outage`.

**Two attempts,** both built and run, and neither kept. With the exits sent again once the index had changed hands, the job went on in 1 run of 3. With them also sent every 250 ms while the launcher was leaving, it went on in 4 of 6.
In the other two that launcher had exited within seconds, and why was not traced.

**Left to try:** the second attempt, with a launcher that waits for an answer until its notice runs out.

**Removed** by [restarting every rank](../restarts.md). A start needs no living rank, and no message that is sent once. `moves.MovesWithNoRankLeft` is the test.
