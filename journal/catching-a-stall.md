# Catching a stall

**The problem.** `halyard trace` showed a planted stall in 3 tries of 10. Its ring of 1,023 events covers some tens of steps, and nothing said whose fault a long wait was.

| Option | Result |
|---|---|
| Poll the ring faster | Not built. With steps of 100 us it covers about 10 ms. |
| Give the ranks the limit, and let them freeze the ring | Not built. The tools only read, which is why they work on a stopped process. |
| One more ring, for events over 1 ms | Not built. Steps of 4 ms would flush it in a third of a second. |
| A ring of 32 spans for each power of four of their length | Chosen. Only spans that are about as long displace a stall. It adds 21 KiB to the page. |

Each step notes how much of it was spent waiting. The rank with the most other time during the slow step is named. One that was stopped inside a wait looks like its victims.
The tool then names a rank that it has seen stopped, or else guesses the one at the lowest step whose wait ended first. Times are compared by their age at the survey, so the hosts' clocks matter only to that guess.

`journal/trials/plant-stalls.py` plants 0.3 s at a random one of six ranks on three launchers, here on three busy cores:

| The stall | Rank and host right |
|---|---|
| A sleep | 10 of 10 |
| A busy loop | 10 of 10 |
| `SIGSTOP` | 10 of 10 |
| `SIGSTOP`, while the tool is stopped too | 10 of 10 |

A step's call in C now takes 149 to 159 ns, and took 131 to 142. A named span takes 85 to 97 ns in C, and 1.4 us in Python.

No stall of the network has been planted. Time inside MPI counts as busy, so there all the ranks look alike, and the tool says so.
