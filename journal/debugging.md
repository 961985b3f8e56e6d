# Output, core dumps and Ctrl-Z

Three things that a programmer does while debugging each lost information, or ended the job.

## A killed rank's last lines

The C library flushes each line only to a terminal. With the launcher's output in a pipe or a file, a rank that was killed lost up to 4 KiB of `printf`.

| Option | Result |
|---|---|
| Give every rank a pseudo-terminal, as Open MPI does | Built first, and not kept. It works for any program. But 300 MB of output took 4.4 s, against 0.7 s through a pipe (one run each). Programs act differently on a terminal: one of our own tests failed because `ls` printed columns. Linux has 4,096 terminals in all, so large jobs would need pipes anyway. |
| **`halyard_init` makes standard output line-buffered,** if it is a pipe to our launcher | It works for any number of ranks, and changes nothing for other programs. It does not help before `halyard_init`, and it overrides an earlier `setvbuf` for full buffering. |

## A core dump

A dump of a large rank takes seconds or minutes. Its threads have stopped, but the kernel reports no exit until it ends. So the job said "went silent" after 2 s,
and the launcher then killed the rank, which cut the dump short.

The library may install no signal handler, and the kernel sends no notice. It does show `CoreDumping` in `/proc/PID/status`, and the signal in the last field of
`/proc/PID/stat`. The launcher looks at 128 ranks four times a second, and again before it kills one. A process that is dumping can never run again, so the launcher
announces its exit at once. The replacement waits for the dump, since the two might not fit in memory together.

The test needs a dump that is slow but small. It maps 256 GiB and touches one page: the kernel then takes seconds to write a sparse file.

## Ctrl-Z

A process that finds that it has not run for 2 s evicts itself, since the others may have given it up. When the launcher has stopped every rank of a job on one
host, nobody can have. The launcher sets a flag in the page that it shares with its ranks, and clears it one failure timeout after continuing them. A rank that
wakes from a long pause while the flag is set restarts its peers' timeouts.

We considered giving membership a clock that stands still meanwhile. That needs no rule in the protocol, but every time that reaches it from the agent, the status
pages and the probes would have had to be converted.

The first version passed its test, and then failed it under both sanitizers, where ranks wake further apart. There were two causes.

1. A rank read a neighbour's status page before that neighbour had woken, saw that it had not run for 4 s, and gave a verdict. Those stamps are now ignored while the flag is set.
2. That still failed 2 runs in 30 under the thread sanitizer. By our reading, the agent reported having heard from a peer before the stop, which set the restarted timeout back.
   The timeouts now keep restarting for two heartbeats. Then 96 runs of 96 passed, 32 at a time. A real pause that begins in those 0.4 s is answered that much later.

Ctrl-Z also gives a way to use gdb on a running job: stop everything, attach, detach, continue. On several hosts it cannot, and `eu-stack`, which took 23 ms, is the advice.

## Further rules for core dumps

- The launcher notices a dump within about 0.25 s for each 128 ranks on its host, and says "rank 1 was killed by SIGSEGV, and is writing a core dump".
  The other ranks are told at once that the rank has exited.
- The launcher does not kill a rank that is dumping core. With `--restarts`, the ranks start again when the dump is complete, or beside it
  after a quarter of `HALYARD_STARTUP_TIMEOUT`. A second Ctrl-C cuts the dump short.
