# When to acknowledge, and when to batch

The variants are in commit `2755f67`. All figures are three alternating runs over loopback, on a machine that other work kept at a load of
about 50, so only large differences mean anything.

## Acknowledgements

Six lone acknowledgements a step are six more sends, receives and wake-ups. But one that waits for a ride holds up a quiet.

So the receiver holds it for up to 25 ms, which is several steps, and it is the *sender* that says when it is in a hurry. A quiet sends a
probe. A context that quiets after the same few operations each time flags the last of them, and needs no probe.

| 8 ranks over TCP | Riding | At once |
|---|---|---|
| Steps a second | 4,200, 5,198, 6,265 | 5,249, 2,191, 2,646 |
| The same with a quiet in each step | 4,677, 2,549, 2,978 | 2,867, 3,557, 1,636 |
| CPU µs a step, paced | 370, 401, 231 | 590, 398, 224 |

Riding won two runs of three, and is not visibly worse with quiets. That is weak evidence; the count of packets is the stronger reason.

The cost of riding is that a missing acknowledgement says nothing about loss. That is why [loss recovery](late-fragments.md) asks the kernel.

## Small puts

One system call for each put limits the rate to under 200,000 a second. Holding every put until the program next waits is fastest, but
a lone put followed by computing would then sit for a millisecond.

[The rule](../src/agent/batching.h): a put that follows another within 3 µs is held, and a lone one never is. If the program then goes off
and leaves a batch behind, bursts of that length go at once from then on.

| 8-byte puts with signals | Millions a second |
|---|---|
| Never batch | 0.14, 0.19, 0.18 |
| Our rule | 3.4, 3.8, 4.0 |
| Always batch | 4.4, 3.3, 4.6 |

Latency could not be told apart (5 to 12 µs for all three), since a wait sends whatever is held.
