# Which of the network's modes earn their place

## The problem

The path between hosts had grown seventeen adaptive modes, each added for one measurement. The rule now is that a mode stays only if it gains 3% or mends a fault.

Each was switched off in turn. The switches are in commit `1979bb6`, with the script that ran them on one machine, and every timed run of the exchange is in
[bench/results/loss.jsonl](../bench/results/loss.jsonl). Figures are steps a second with the mode and then without it. On sixteen 2-core machines they are medians of three to five runs,
which vary by about 10%, so a smaller difference there shows nothing. On one machine they are medians of three or four, or a single run where marked (1): the other two of that series were disturbed, and its medians are rough. Modes 1 to 5 were replaced together, not one by one.

## The table

| Mode | Sixteen machines | One machine, over TCP | Decision |
|---|---|---|---|
| 1. Calm and lossy timers | | | Replaced by [one estimator](one-estimator.md) |
| 2. Early probes for the first 100 ms | | | Removed: a peer's report of loss does its work |
| 3. Ten round trips before a far probe | With modes 1 to 4, the p99 at 1% loss with 32 KiB strips was 56 ms; without, 17 | | Removed |
| 4. Near and far timers | | | Removed: the timers scale with the round trip |
| 5. Timers for impaired and reordering paths | | | Removed: those paths use the same timers, and the deviation is the reordering window |
| 6. Hedging on another path | 275, 215 at 1% loss | 2,181, 900 at 1% loss (1) | Kept |
| 7. Two rules for a new connection | | 1,933, 1,330 at 1% loss with no short timeout (1) | One rule kept |
| 8. A small flight after a path breaks | | Its test takes 3.5 s, and without it had not ended after 30 s | Kept: it mends a livelock |
| 9. Halving a strip of two large packets | 188, 160 with no loss; 153, 145 and 102, 108 at 1% | Never used | Kept |
| 10a. Predicting a quiet | Not used by the main job | 2,160, 2,221 with a quiet in each step; an 8-byte put and its quiet take 71 µs, and 77 without | Kept, narrowly |
| 10b. Acknowledging a filled gap | 122, 134 | 2,367, 2,412 (1) | Removed |
| 11. Non-temporal copies after a pause | 122, 126; with 32 KiB strips 226, 222 | Paced, 391 µs of CPU a step without it; the old code, with it, 402 | Removed |
| 12. The staging buffer | Not used by a batch | 1,359, 1,067, and with 216 ranks 107, 93 | Kept |
| 13. The short retransmit timeout | 275, 259 at 1% loss; at an MTU of 1,500, 106, 92 | 2,181, 1,933 (1) | Kept, as one mode with 14 |
| 14. BBR under loss | 66, 29 at 1% loss and an MTU of 1,500 | 412, 267 (1) | Kept; CUBIC is gone |
| 15. Throttling behind a full link | | Small packets lost: 36% twice, and 33% and 54% without | Kept: it [mended evictions](overload.md) |
| 16. Batched sends | 188, 198; 226, 219; at an MTU of 1,500, 103, 104 | Never used | Kept, on [earlier evidence](batched-sends.md) from 1-core machines, which were not measured again |
| 17. Peeking at a header, and direct placement | No difference | Without the peek, 206 falls to 193 with 216 ranks, and 3,121 to 2,971 with 27. Without either, 107 falls to 101. | Kept |

That leaves eleven: the two states of loss, and 6, 7, 8, 9, 10a, 12, 15, 16 and 17. We had aimed for half. The next to go should be 16, if 1-core machines no longer show its gain.

Of the states that said "the network is bad", four have become the one loss estimate, and two per link have become one. The mark of an overloaded link remains, since a full queue and random loss need opposite answers.

## The eleven again, on sixteen machines

Single runs vary too much to show 3%. So at 1% loss and an MTU of 60,000 we made 32 runs, with each switch off in half of them. Their mean was 105 steps a second, and an effect's standard error is 4,
since one run stalled. The switches are in commit `6fa2577`.

| Switched off | The change in steps a second | Decision |
|---|---|---|
| Early probes under loss | From 99 to 87, and the p99 from 34 ms to 52, in three runs apart | Kept |
| The short retransmit timeout | From 107 to 105, in four runs apart | Kept, as one mode with BBR |
| BBR under heavy loss | −2 | Kept: it doubles the rate at an MTU of 1,500 |
| 6. Hedging | From 99 to 97, and the p99 from 34 ms to 42, in three runs apart | Kept: it mends a dead path |
| 7. A new connection | −7.5, and the two slowest runs | Kept |
| 8, 10a, 12 and 15 together, none of which this job uses | −1 | 8 and 15 mend faults. 10a and 12 are kept for their gains on one machine, above. |
| 9. Halving | −6; at 0.1% loss, from 119 to 107 | Kept |
| 16. Batched sends | +2; but on 1-core machines with 64-byte strips, from 243 to 226 | Kept |
| 17. Direct placement | −2.5 | Kept, for its gain on one machine |

**So none was removed, and the aim of half is missed.** Two special cases went: a dead path no longer counts as loss, and loss no longer shortens the hand-off delay by itself.
Two modes came: [delaying a read](packets-in-a-step.md) until its burst is whole, which gains 6% at an MTU of 9,000, and strips that take two paths in turn. That makes thirteen.

## Wrong guesses

- That the peek was dead weight. A disturbed series showed no gain, and a quiet one showed 3 to 6% in each of three scenarios.
- That the cold-copy mode was needed to keep a paced halo out of the staging buffer. Staged or not, it costs the same: 492 µs a step against 494.
