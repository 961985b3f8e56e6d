# Telling a slow machine from uneven work

## The problem

128 machines made about 100 steps a second, while the same machines in jobs of sixteen made 109 to 147. A spare can cure that, but only if the machine is to blame.
[`halyard top`](late-rank.md) names the rank that waits least. A host with twice the work looks exactly the same there.

## Options

These were compared on paper. Only the last was built.

| Evidence that the machine is slow | Why not |
|---|---|
| The host waits least | So does a host with more work. |
| It has become slower than it was | A wave front arrives too. It also misses a machine that was always slow. |
| Move it, and see whether that helped | Every uneven job would spend a spare and a recovery to find out. |
| Its ranks use no more processor time than the others', yet are busy for longer | Waits spin for up to 2 ms, which inflates the others' time. Leaving that out would put a system call on the fast path. |
| Its threads wait for a core | With four ranks on two cores they always do, and more so on a host with more work. |
| **Processor time that was denied for reasons outside the job, and a timed calculation** | Chosen. Neither depends on how much work the ranks have. |

The kernel gives each thread's time spent runnable. That counts against the machine only up to what other programs used on the same cores, or beyond what the job's own threads
would cause on a typical host. The calculation is a chain of dependent multiplications, because one that fills the core would slow down whenever a rank ran on the core's other hardware thread.

## Wrong guesses

- That comparing each host's ratio of waiting to running with the median would do. Worked through for four ranks on two cores with short steps, a host with more work comes to 1.33 times the median, and a slow one to as little as 1.25.
- That the ranks' share of busy time could stand in for the host's. When the exchange itself uses the processor, each rank is out of its waits for half the time while the machine is saturated.

## Numbers

`halyard-seismic` on 15 virtual machines of two cores and one spare, with blocks of 64x64x64 cells. The rate is one rank's writes a second, from `halyard top`. Each row is a single run.

| | Before | While slow | Afterwards | |
|---|--:|--:|--:|---|
| 60 ranks; four busy loops start on one host | 310 | 213 | 300 | Its machine was rated at 34%. The job had recovered on the spare 17.8 s after the loops began, and repeated no step. |
| 60 ranks; one host's ranks are confined to one core | 330 | 305 | | Nothing was moved in 40 s. The job lost only 7%, so the host was probably not holding it back by enough. |
| 32 ranks, so that two hosts have three and the rest two | | | | Nothing was moved in 45 s. |

On a shared machine whose other work took about 40% of every core, one run with the busy loops moved nothing in 38 s. Every host was slow there, and the loaded one was probably not slow enough beside them.

## A rank that is stopped while it waits

`spares.SlowHosts` failed under ThreadSanitizer, twice in two runs. A rank that is stopped inside a wait counts that time as waiting, so its host looked no busier than the rest, although all were waiting for it. A host
now counts as busy for at least as long as its ranks are stopped. The test then passed three times in three.
