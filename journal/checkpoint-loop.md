# The rank's side of a checkpoint

**The problem.** Survivors rolled back in place while replacements replayed the set-up alone, and the checkpoints lived in the ranks. So `src/checkpoint` had to
hand shards over, ask for consent to moves, tell like objects apart by their order of birth, and guess at swapped time levels. It had 7,500 lines, and most of the open
bugs that lost data or gave a wrong answer. Commit `d20d084` has that design, and [checkpoint-protocol.md](checkpoint-protocol.md) its reasons.

**Now** a member packs its state into a memory file, and a thread hands that to the host's store and to the shared directory. After a failure every rank starts again.

## The pause

A save's pause was one copy, except for the first two, which also made the pages. A thread now makes a file's pages ahead, with `MADV_POPULATE_WRITE`.
The second file is made only when the first save has ended, since until then the store may still hold the incarnation before's. It is never made if the store has put the
part on a disk, or if there is only a directory.

One rank, 1 GiB, a save every 4 s, on a shared machine; the two versions alternately, in seconds:

| | One `memcpy` | First save | Second | Third | Fourth |
|---|---|---|---|---|---|
| Before | 0.085, 0.078, 0.091 | 3.69, 3.06, 3.36 | 1.65, 2.31, 3.84 | 0.084, 0.115, 0.101 | 0.113, 0.083, 0.083 |
| Now | 0.102, 0.091, 0.095 | 0.073, 0.133, 0.090 | 0.100, 0.092, 0.082 | 0.108, 0.129, 0.071 | 0.077, 0.137, 0.131 |
| Now, with a store | 0.112, 0.106, 0.102 | 0.084, 0.134, 0.097 | 0.094, 0.129, 0.116 | 0.088, 0.091, 0.164 | 0.119, 0.137, 0.130 |

The first two rows had no launcher. The first two saves are now within 1.5 times their run's copy, and two of the twelve later ones took 1.51 and 1.61 times. A save that the library chooses waits until the pages are there. One that the program asks for sooner, or a later loop's initial
state, still makes some of them itself.

## Agreeing on a step

Members must save at the same step, and a collective call at each would cost more than the checkpoints do.

| Option | Result |
|---|---|
| Poll at steps that are fixed in advance, and read each result at the next poll | The old way. A step waited for other members' programs, which [hung one that works in batches](bugs/step-waits-for-a-poll.md). Steps that slowed down needed a second protocol. |
| Poll only at saves | Built earlier and undone: a notice ran out before the next save. |
| Let threads poll by the clock, and propose a step some way ahead | Not built. The margin comes from the pace so far, so steps that slow down would put the save hours off. |
| Let threads poll by the clock. When something is due, hold each member's next call, find the most calls that any has made, and act at the one after | Chosen. A step waits for one reduction for each save, and only for the other members' threads. |

The same polls find a member that has ended its steps, or destroyed its object, while another goes on.

A thread that stands still for a move in one object never reaches its others. So the first of the objects that it steps for the same members enlists the rest, and the last stands.
Objects of *different* groups on one thread are not enlisted, since no order suits every such program. If one group's standing keeps another from its save, the move waits for its
deadline, and that group goes back to its latest checkpoint. A rank in `halyard_finalize` counts as standing only after a second. Counting it at once would let a drain
restart a job that was about to end, and whose objects may be destroyed already.

## A barrier that is missed

With symmetric memory in the state, a snapshot lies between two barriers, and some programs cannot meet there. Such a save [used to go on](bugs/snapshot-mixes-steps.md). Now the members
vote after the copy, and nothing leaves any of them unless all met both barriers.

Giving the barrier up for good, as before, would now mean never saving. So after two misses in a row it rests for ten times as long as the last attempt wasted, and is then tried with
twice the patience. A program that can never meet loses about a tenth of its time, and one whose members are only far apart saves in the end.

A timed wait cannot know whether it is meant to run out, or needs a member that is held at the barrier. It lets them go, and begins again. So a wait of 0.5 s that was meant to run out
took 1.5 s, and cost that save.

## Names

An object is known by the steps of the loops in whose bodies it was *made*. Going by where it is first restored looked more natural, and is wrong: an object that is made in the set-up
and restored at the top of a loop's body would be known by the restored step, which differs in each incarnation.

A later loop's initial state is a checkpoint like any other, but a restore of it must say `HALYARD_ORIGIN_START`, since programs set their sources by that. It is told by an odd count and step 0,
which needs no field in the store or in the files.

Destroying an object forgets its checkpoint only if no rank has failed and its loop has finished. Clean-up code runs on the way out of a failure too, at every member.

## The first interval

The time between failures was taken to be 600 s at any size, and one fault cost 20 s on 216 machines. It is now six hours over the number of hosts, at most 600 s: 100 s on 216 hosts, which makes the
interval 2.4 times as short. It rises by the time that passes with no failure. The six hours are a guess at preemptible machines, and the gain has not been measured.

## Options that are off by default

- **`halyard_init_resilient`** gives `SIGTERM` a handler that does nothing. Ignoring the signal would be inherited by every program that the rank starts. In a forked child the handler
  restores the default, or a pool of workers could not be ended. The first version hung `checkpoint.SymmetricPipelines`: no standstill is proved in a process that has
  a signal handler, since that might end a wait. This one is now known not to.
- **`will_rejoin`** keeps a process, and so its private memory, through a restart. The program must make every object again, which a restart from the top does for nothing.
- **`start_again_if_lost`** needed a copy of the initial state. A process that has just run its set-up has that state already.

## Ending a survivor

The loop ends its process with `_Exit`, since exit handlers may finalize, and so wait for ranks that have gone. `fflush(NULL)` waits for every stream's lock, which a thread that is reading
its input holds for ever. So the C and Fortran flushes each have a thread, and one second. Only GNU Fortran's units are flushed, and no C++ stream that has a buffer of its own.
