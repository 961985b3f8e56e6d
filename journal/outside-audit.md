# An audit that does not know the code

**The problem.** `halyard check` was written beside the library, so the two could share a misreading of the contract.
`tests/audit` was written from the headers and `docs/` alone. Its results are in [audit-record.md](audit-record.md).

## What to record

A line for each put is about 15,000 lines a second for 12 ranks, which is too much to gather from many machines. So each
process keeps, for each promise, a sum of the digests of what it sent and another of what it read, and writes them once a
chapter of 32 steps. The judge adds them over the team. A fault leaves a chapter's sums open, and that is the chapter that
matters most, so every member also works out the script, and writes down at once anything that differs from it.

Fencing is judged without knowing how it is done. Each member writes only to its own *desk* at another. The digest of a
failed member's desk, taken when the error comes, must equal the one taken when the recovery returns. A second thread writes
all the time, whatever its calls return, so a victim always has something on its way.

## When did a fault from outside begin?

On real machines the faults come from whoever runs the machines, whose commands took about 0.3 s to return. That is most of the
margin between a verdict and the 3 s. So a witness on each machine calls all the others 40 times a second, and the faults are
deduced from the silences. In a rehearsal with eight known faults it had each start within 30 ms. It also shows that a machine
did *not* stall, which is what made the evictions below a finding.

## Can it fail?

Doctored records test the judge, in `make test`. To test the clients, the library was broken from outside with `LD_PRELOAD`:

| Mutation | Caught as |
|---|---|
| `halyard_fence` does nothing | Fence |
| `halyard_quiet_ranks` does nothing | Scope and Once |
| A put-with-signal is a put, and then a bare signal | Arrival and Once |
| One add in 1,000 is made twice | Once. A first run, of three chapters, passed, and probably drew none. |
| A process that is out stores through `halyard_pointer_to` | **Not caught**, in 13 faults: the stores did not show at the target. |
| The same, through a second mapping of those pages | Fencing |
| A wait on another thread ignores the failure, and sleeps through the recovery | Answer |
| A wait on another thread reports it 1 s late | Answer |
| A halo's inbox is spoilt before the next start | Halo |
| A get's destination is written after its quiet has failed | Quiet, and as a crash where the buffer had been made unreadable |
| A put that was left to a failed quiet is dropped, or is made twice | Recover, both |
| `halyard_quiet` does nothing, with large puts | Arrival, Once and Scope |
| The static variables are shared with a child of `fork` | Variables |
| `set_up_despite_failure` is ignored | Recover |

The fifth looked like a blind spot in the audit. The sixth suggests that the library takes those mappings away from a
process that is out, which is more than it promises.

## What it found

- Killing every rank of a job on several hosts, with the launchers alive, ended the job after 60 s. No replacement was let
  in, although the documents said that the lowest would admit itself. On one host it worked. It took a run with a single team to see
  it, because with two, the other team sponsors the replacements.
- On sixteen machines, a host whose link was capped far below the load lost healthy ranks, and cost other hosts theirs. Three
  tries to repeat that on one machine failed. Their queue was counted in bytes, so beats and acknowledgements slipped in when it
  was full. With a queue counted in packets it came at once. Losing 45% of only UDP, or of only TCP, at random did not do it.
- Behind the same link, a quiet reported a failure 10 s late, having first completed its writes to the living.

## Wrong guesses

- The judge demanded an answer from a process that had been killed 10 ms before the next fault, and that nobody had named
  yet. It now excuses a process only if a kill hit it and it wrote nothing afterwards. A second reader checked that change.
- Two pauses of 1.5 s in relay, one side of the job after the other, keep the sides apart for up to 3 s. That was expected to give
  a false verdict. It gave none in 12 tries, nor did three pauses in a row with as little as 50 ms between them.
- The audit passed on a build in which [reading the code](attacking-the-code.md) then found five faults, among them a call
  that slept through a recovery. Its clients then waited on one thread only, and recovered on that thread, so they could not
  meet that one. Now they do both on others. A clean audit says that the common paths hold, and no more.
- The judge takes any put that blocks for 3 s, and any member that is told late, for a violation. Behind a saturated link that
  is too strict, since a call to a living rank may take any time. So `saturated.py` judges no times.
- The judge blamed a put for blocking for 3.9 s in a host that was stopped all that while: a *ghost*, whose fault is noted as an
  instant. It now excuses the stopped process, and not its replacement. A second reader found that this also excused a put
  that the ghost began after waking, and narrowed it to one begun within 0.5 s of the stop.
- In the second audit the judge demanded an answer from a rank that was cut off, and whose record simply stopped. Its launcher had
  killed it 2.8 s after the cut. The script depends only on the seed, the epoch and the chapter, and working it out showed that the rank
  was due to begin a nap, with no call on any thread. A nap was written down only when it ended. Now one that passes 0.1 s is written down at once, and
  the judge excuses a napper that was replaced within the 3 s. A second reader checked that, and noted that it would also excuse a crash in such a nap.
- Two audits were once started in one folder by mistake. Each driver read the other's records, and the runs that they shared ended in false
  violations. A run now refuses a folder that is not empty.

## The second audit

It repeated the tabled runs with new seeds, and the saturated link evicted nobody, on one machine or on sixteen. A pause that was meant to last
2.4 s took hold late, and the witness measured 1.8 s, so it is counted as a short one. It dealt no fault while a link was full.

## The third audit

It added faults behind a full link, what a failed quiet leaves, failures during set-up, large puts, forks, and members that disagree.

**Timing an answer behind a full link.** A call to a slow living rank may take any time, so its thread may hear late of another's failure.
Judging no times, as `saturated.py` does, would miss the point. Instead each thread notes when it last had a call succeed. While a link is
full, the call that fails has until 3 s after the fault, or 0.5 s after it began if that is later. Waits on other threads get no such excuse.
A put to or from that host may block for as long as its target lives. Doctored records test both excuses. [Another reader](attacking-the-code.md) found that they apply only to the new faults.

**Making a quiet fail with work unfinished.** On a sound network its 100 ms are nearly always enough, so the check would pass without meaning
anything. One kind of fault therefore stops one member while it kills another, and the clients count the replies that had not come.

It found three things before the final code, and the runs that showed them count as failed.

- **A host that was cut off cost a healthy rank its life,** at 5615670. It had not heard that rank for a second, because of a full link,
  and was then cut off wholly. 1.3 s later it still counted a majority, which could no longer speak for the accused, and gave a verdict of
  silence. Membership never spread that, but after the cut had healed the rank's launcher killed it. That came once in 45 such cuts;
  40 of those were vain tries to repeat it. Dropping one host's packets for a second before the cut brought it in two short runs of three, with no full
  link. That is now the fault `cut_in_stages`. 9453457 asks for a majority that was heard after the alarm.
- **One answer took 3.02 s,** with 48 ranks on three cores and a load average of 83. Other threads had it from 2.46 s. The figure includes
  the client's own unwinding, so the records now also say when the call returned; the judge still uses the later time. The library
  was not changed, and [the limits](../docs/semantics.md#conditions) now name a starved caller.
- **Launchers waited 20 s** after a job of 1.5 s with two rendezvous addresses and no fault. That is now [documented](../docs/cluster.md#on-many).

One trial was too heavy to judge. With 72 ranks on three cores, large puts and 0.5% loss, a chapter took 65 s, and the driver gave up before
its first fault. It saw no wrong byte and no verdict. 40 ranks on six cores passed.

At 9453457 every run then passed at the first try. The crowded run's slowest answer was 2.93 s, which is a new seed's luck and no cure.
On the sixteen machines the witnesses' calls cross the full link too, so a gap in them could pass for a fault and excuse a false verdict.
Each of the 17 failures in that run was therefore also matched by hand to a fault that had been dealt.

## The fourth audit

It went after the list of what was not tested, in two ways. Calls that move data became *errands* of the same client, so that they meet every
fault and the same judge. Endings, deadlines and strangers do not fit a job that must always recover, so they became *scenes*: a puppet
makes the calls that a script names, and a few lines of Python deal a fault at a chosen call and say what must follow.

The errands found nothing. The scenes found two faults, both where the launcher and the library meet, and neither with a wrong byte.

- **A rank that exited with 0 before `halyard_init`** left the others in it for 60 s. That took one host, and the others arriving first.
- **A rank that was stopped or cut off inside `halyard_finalize`** had already been counted. The others left at its verdict, and its launcher
  then started a replacement that had no job to join. It came in 8 runs of 8, unless the victim was rank 0. The scene's first form asked only
  that the job end, and passed; the fault showed in the launchers' last lines.

They also found two things that the launcher did and no page said: two signals within 0.3 s count as one, and with restarts a `SIGTERM` ends only its own host.

**Can they fail?** The library was again broken from outside, and the launcher with a wrapper.

| Mutation | Caught |
|---|---|
| A get is short, has a wrong stride, or writes after its quiet | yes |
| A compare-and-swap is a read and a set; a swap is made twice; an or is an xor | yes |
| A large put signals after its first MiB; a new block is dirty; a wait times out early or late | yes |
| `halyard_free` does nothing | Only on impaired paths. On sound ones the put arrived before the sync that follows. |
| `halyard_quiet_ranks` does nothing after a failed quiet | Only by its scene. Under load the put had always landed before the look. |
| `halyard_context_destroy`, `_finalize`, `_abort`, `_connect`, `_halo_quiet` or `shmemx_recover` does nothing | yes |
| A failed finalize is 3 s late; the failure timeout is ignored; a wait spins; a signal is handled | yes |
| A rank opens a port that answers anyone; every secret is the same; every failure has the status 1 | yes |

**Wrong guesses.** Scenes demanded that a recovery which times out name a rank, that one succeed at its first try, and that an allocation fail on both sides
of a cut. The documents promise none of those. Another looked for silent callers' descriptors too soon: the rank did not hold any until seconds after they had connected.

## The fifth audit

It repeated everything at 337f265 with new seeds, and added no test. Three parts of 30 failed, none with a wrong byte.

- **Two pauses of 1.5 s counted as one.** The fault `stutter` leaves 0.05 to 0.3 s between pauses, and on one host it drew 0.107 s. All eight ranks
  worked in that gap, and all put themselves out 25 ms after the next pause. Idle jobs then showed it in 7 of 10 tries with a gap of 0.05 s, 3 of 10
  with 0.1 s, and none of 20 with 0.15 or 0.25 s. The fourth audit's build also failed 7 of 10, so earlier passes were luck: only one run stutters
  on one host, and only once. So the note above, that pauses in a row gave no false verdict, said too much. 1485a9f is the cure.
- **Two quiets were slow to fail** on the sixteen machines, with large puts: 0.62 and 0.68 s, where the judge allows 0.6 s. The third audit's worst
  had been 0.53 s. Both were on one overloaded machine. The limit was left as it is.
- **An exit outran an abort.** Ranks on another host heard of the caller's exit in 1.4 ms and exited too, and their launcher started two replacements before it
  heard of the abort. That is now documented, and the scene still forbids it.

A second reader checked 997d09a, which lets the cut-off side finish a set-up call. The documents allow that, and the 3 s still count from the cut and now
cover both calls. The scene could also ask whom that side's error names, and that the other side's next call fails; in this run's records both were right.
That commit also made `set_up.py` draw fewer kills and more stops and cuts, which loosens no check.

## After the last fix

The runs on one machine were repeated at 94b99e8, and passed, although two pauses still counted as one there. Six jobs of six that aimed at it failed.
So a pass of the seeded runs says little about that fault, and at d119bba ten aimed jobs were run beside them. All ten passed, as did all 30 parts,
each run once with new seeds and no change to a test.

- The crowded run's slowest answer was 2.997 s, at a rank that was cut off. That passes, by luck: it has been 3.02 s.
- The slow quiet and the replacement after an abort did not come again. Neither was mended, so that is luck too.
- The witnesses found one long pause more than the plan had. All sixteen machines were to stop for 1.2 s, and one replaced its three ranks. Its
  witness, which does not use the library, had itself stood still for 2.2 s, so the verdicts were right.

## At 9df24b6

The 26 parts on one machine passed again, with new seeds. New attacks aimed at what had changed, and they passed too.

- **A developer's `paused.py` never called the judge,** so it would have passed with a wrong byte, or a link that was not full. It now does, with the same
  timing. Its first pause can come before the job is wary, so it can fail on a library that keeps its word.
- **A verdict that never spread** cost a healthy host in 2 of 14 tries at d119bba, which had passed the whole audit, and in none now.
- **A rank stops, and its host is cut off within about 0.6 s.** The answer comes about 2.3 s after the cut, and so up to 2.925 s after the stop. At d119bba
  it was 2.87 s. A lossy or starved machine could take that past 3 s, and it is now [a listed limit](../docs/semantics.md#conditions).

The last two are in `aimed.py`, apart from the default kinds, so that old seeds deal what they did. The page's figures are from the scripts' first form.
In their present one, 15 pauses, 12 muted hosts and 16 double faults passed, and the pauses and the muted hosts still fail d119bba.

A second reader checked the new `paused.py`, c89850a, and found it at least as strict. The draws and the pauses are the same, every error that the old script counted
is a violation to the judge, and it looks for longer. One weakness was in `aimed.py`: the second fault was dealt on a timer's thread, so if dealing it
had failed, the run would have printed a traceback and could still have passed. It now fails.

The four parts on sixteen machines then passed, each run once, and the witnesses found just the faults of the plans. Their packets held 60,000 bytes this time,
so that puts could go as two halves. No counter says how many did. The slowest failed quiet with large puts took 0.36 s, after 0.68 s at 337f265 and 0.41 s at
d119bba. The packets changed along with the code, so the difference cannot be credited to either.

Since this was written, a *scene* has become a scripted case, a *puppet* the scripted client, a *chapter* a phase, a *desk* a peer area, a *letter* a message, the *drummer*
the background writer, the *sentries* the waiting threads, a *bequest* the abandoned puts, the *errands* the rare calls, a *habit* a variant, a *nap* a passive spell, a *ghost*
a zombie host, and a *witness* the network monitor.
