# Why it is built this way

One file for each decision: the problem, the options with their numbers, the choice, and the wrong guesses. Each was true when it was
written. What the code does now is in [docs/](../docs), starting with [the architecture](../docs/architecture.md).

[bugs/](bugs/README.md) has a page for each bug, fixed or open, and [cost-of-the-fixes](cost-of-the-fixes.md) what the fixes cost together.
Those fixes were gathered into a few commits after 1ca4a8b, and so was most of the work after d20d084. Where the code that was measured has no commit, its page says in words which it was.

Version 0.2 replaced recovery in place with a restart of every rank. The first table explains that design. Entries that speak of replacements, joining or `halyard_recover`
describe the old one, which commit d20d084 has.

| Restarting every rank | |
|---|---|
| [the-record](the-record.md) | How do the launchers agree, when no rank is alive? |
| [what-counts-as-done](what-counts-as-done.md) | When has a rank or a task succeeded, and what becomes of the processes that it leaves? |
| [restart-at-size](restart-at-size.md) | How long does a restart take on 1,000 machines, and why do keepers carry the calls? |
| [restart-timeline](restart-timeline.md) | Where do a restart and a save spend their time, and which waits can overlap? |
| [fewer-rounds](fewer-rounds.md) | Which of a restart's twelve rounds can go, and what does each gain? |
| [restarts](restarts.md) | How does a host restart its ranks, and what does that cost? |
| [deleting-recovery-in-place](deleting-recovery-in-place.md) | What went from the library? |
| [removed-tests](removed-tests.md) | Which tests went, and are their ports as strict? |
| [second-fixes-since-0.3.0](second-fixes-since-0.3.0.md) | What did the second fixes after 0.3.0 leave open, and who checked their tests? |
| [first-fixes-since-0.3.0](first-fixes-since-0.3.0.md) | What did the first fixes after 0.3.0 leave open, and who checked their tests? |
| [weakened-tests](weakened-tests.md) | What did an independent review make of the tests that were weakened? |
| [narrowed-promises](narrowed-promises.md) | Could the stronger words of three promises be made true? |
| [pages-that-disagreed](pages-that-disagreed.md) | Where two pages contradicted each other, which was right? |
| [the-manual](the-manual.md) | How is the manual arranged, and what made it shorter? |
| [mesh](mesh.md) | Why do launchers talk to each other directly? |
| [spreading-after-losses](spreading-after-losses.md) | Where do shards and votes go once hosts have been lost or added? |
| [slow-is-not-lost](slow-is-not-lost.md) | How does a store tell a slow link or disk from a lost one? |
| [the-store](the-store.md) | How do the hosts keep, repair and find the checkpoints? |
| [who-owns-a-file](who-owns-a-file.md) | Which files on a local disk may a job move or remove? |
| [handing-on-a-disk](handing-on-a-disk.md) | What does a host that leaves hand on? |
| [rehearsal](rehearsal.md) | How are the mistakes found that only a restart shows? |
| [checkpoint-loop](checkpoint-loop.md) | What is left to a rank, when the hosts keep the checkpoints? |
| [step-deadlines](step-deadlines.md) | How is a hang ended that the library cannot see? |
| [knowing-the-memory](knowing-the-memory.md) | How do snapshots stay within a host's memory, and who is replaced if they cannot? |
| [old-ranks](old-ranks.md) | How long can a silent host's ranks run, and who knows it? |
| [hosts-lost-together](hosts-lost-together.md) | Why did two lost hosts cost 4 s more than one? |
| [waves](waves.md) | How does a job outlive machines that go faster than verdicts come? |
| [declared-inputs](declared-inputs.md) | How does a job know that its input is still the same, or that it had finished? |
| [former-inputs](former-inputs.md) | How is the input of a loop that has ended still checked? |
| [catching-up-with-the-directory](catching-up-with-the-directory.md) | Who writes a save that has skipped the directory, when the job is about to end? |
| [declared-state](declared-state.md) | How are time levels declared, and where does state go whose size changes? |
| [tasks](tasks.md) | How do thousands of shots share one pool, and what does that cost? |
| [cheap-shots](cheap-shots.md) | What does it cost to protect a shot, and an optimizer that cannot be saved? |
| [knowing-a-sum-by-its-function](knowing-a-sum-by-its-function.md) | How is a saved sum known to be of the same function? |

| Moving data | |
|---|---|
| [which-cipher](which-cipher.md) | Which cipher is quick on processors without AVX-512? |
| [sealed-paths](sealed-paths.md) | How is every byte between hosts encrypted and checked, and what does that cost? |
| [receiver-applied-signal](receiver-applied-signal.md) | What keeps a signal behind its data? |
| [strip-codec](strip-codec.md) | How are strips compressed, with the same bits on every processor? |
| [rice-codec](rice-codec.md) | How does the codec send a quarter fewer bytes, and what limits its speed? |
| [cheaper-exact-strips](cheaper-exact-strips.md) | What is left to gain on exact strips: the checksum, the trials, and a prediction from the program's stencil? |
| [rounded-strips](rounded-strips.md) | How are strips rounded with the same bits on every route, and what does that gain? |
| [when-to-compress](when-to-compress.md) | How does a job find out whether compression makes it faster? |
| [one-sequence](one-sequence.md) | How is a fragment applied once, and a fence kept, over several paths? |
| [same-host-writes](same-host-writes.md) | On one host: a direct store, a ring or a socket? |
| [one-estimator](one-estimator.md) | How does every loss timer follow from one estimate of round trip and loss? |
| [packets-in-a-step](packets-in-a-step.md) | Which acknowledgements and probes cost the exchange its time, and how are they saved? |
| [lossy-networks](lossy-networks.md) | How does the exchange compare with bare sockets at each packet size and loss rate? |
| [network-modes](network-modes.md) | Which of the network's seventeen modes earn their place? |
| [late-fragments](late-fragments.md) | When is a late fragment sent again? |
| [counting-packets](counting-packets.md) | Between machines, where does the gap to bare sockets go? |
| [cpu-limited-machines](cpu-limited-machines.md) | What does a profile of one-core machines show, and how long should a far path wait before it probes? |
| [packets-in-a-slow-step](packets-in-a-slow-step.md) | Why did a slow step draw more packets, and what keeps them away? |
| [strips-as-they-come](strips-as-they-come.md) | What does it gain to expand, predict or send a strip sooner? |
| [against-the-release](against-the-release.md) | Is a step slower than in the last release, and what stops each target on one machine? |
| [calls-and-wake-ups](calls-and-wake-ups.md) | Which of a step's system calls and wake-ups are worth removing, and why was the floor too slow? |
| [cost-of-a-step](cost-of-a-step.md) | What does one step cost on a machine with one core, and which packets and wake-ups were needless? |
| [slowest-repair](slowest-repair.md) | What does light loss cost a job in lock-step, and how is a lost strip found with no more packets? |
| [slowest-steps](slowest-steps.md) | How much of the slowest steps is due to heartbeats, launchers and page faults? |
| [host-batches](host-batches.md) | Should a host send one batch to each neighbouring host? |
| [step-at-size](step-at-size.md) | What limits a step on 27 and on 216 real machines, and under loss? |
| [halved-strips](halved-strips.md) | Why does a strip go as two halves, on two paths? |
| [batched-sends](batched-sends.md) | Why do a step's strips leave in one system call? |
| [retained-copy](retained-copy.md) | Where does a blocking put's copy live? |
| [acknowledging-and-batching](acknowledging-and-batching.md) | When to acknowledge, and when to batch? |
| [small-behind-large](small-behind-large.md) | How does a small put pass a large one? |
| [static-variables](static-variables.md) | How do OpenSHMEM's variables get the speed of the heap? |
| [cliffs](cliffs.md) | Which patterns were far slower than the halo, and what cured them? |
| [slow-calls](slow-calls.md) | Which calls were far slower than MPI's, what cured them, and which promises set a floor? |
| [splitting-the-agent](splitting-the-agent.md) | How is the agent divided, when it has one lock? |

| Cores and caches | |
|---|---|
| [who-runs-the-loop](who-runs-the-loop.md) | The background thread, or the one that waits? |
| [one-event-loop](one-event-loop.md) | Can the agent and the launcher share their code for epoll? |
| [waiting](waiting.md) | Spin, yield or sleep? |
| [one-machine-losses](one-machine-losses.md) | Why had one machine become slower, and thousands of ranks over TCP far slower? |
| [waiting-modes](waiting-modes.md) | Which of the waiting, batching and copying modes earn their place? |
| [resource-limits](resource-limits.md) | How does a job start under `ulimit`, a CPU quota or Valgrind? |
| [binding](binding.md) | Why are ranks not pinned? |
| [flat-round](flat-round.md) | How does a small group on one host make a barrier or a sum in one step? |
| [small-puts](small-puts.md) | What does an 8-byte put on one host cost? |
| [cold-caches](cold-caches.md) | What does a step cost once the cache has gone cold? |
| [nontemporal-stores](nontemporal-stores.md) | When does a copy go round the cache? |
| [fresh-strips](fresh-strips.md) | Why stream strips that would fit in the cache? |
| [crowded-tcp](crowded-tcp.md) | What limits 216 ranks over TCP? |

| Failure | |
|---|---|
| [membership-datagrams](membership-datagrams.md) | Why do heartbeats use UDP, on a thread of their own? |
| [membership-heartbeat-vector](membership-heartbeat-vector.md) | How do observers agree, and know that they are the majority? |
| [membership-joining](membership-joining.md) | How does a replacement know that everyone has fenced its predecessor? |
| [writer-guard](writer-guard.md) | How is a writer on the same host fenced, in the middle of a copy? |
| [full-link](full-link.md) | How is a full link told from a cut? |
| [full-link-starved](full-link-starved.md) | And when the cores are overloaded too? |
| [machine-pause](machine-pause.md) | And when a whole machine pauses behind it? |
| [slow-links](slow-links.md) | How do puts end on a link that is far too slow for them? |
| [overload](overload.md) | Who overfills such a link, and how are they stopped? |
| [failed-quiet](failed-quiet.md) | How does a quiet that fails give its buffers back, beside a slow rank? |
| [waits](waits.md) | Where does the library wait, and what ends each wait? |
| [recovery-rounds](recovery-rounds.md) | How do members end up in the same attempt to recover? |
| [failure-in-set-up](failure-in-set-up.md) | How does a job outlive a failure during set-up? |
| [finalize](finalize.md) | How does a job end after failures? |
| [relays](relays.md) | How does a job go on when two hosts cannot reach each other? |
| [large-networks](large-networks.md) | What went wrong on hundreds of machines? |
| [apart](apart.md) | What still let one group's trouble reach the others, and when is a group given up? |
| [three-hangs](three-hangs.md) | How are a member that stops early, an uneven shared team and a writer stopped in a sparse array dealt with? |
| [partial-partitions](partial-partitions.md) | Why did one cut between two hosts stop every replacement, and when does a cut evict at all? |
| [late-answers](late-answers.md) | How is a caller answered in time when it is cut off too, or short of processor time? |
| [slow-hosts](slow-hosts.md) | How is a slow machine told from a host that has more work? |
| [ranks-that-move](ranks-that-move.md) | How does membership follow a rank to another machine? |
| [table-of-endpoints](table-of-endpoints.md) | How does a restart send each host only the endpoints that have changed? |
| [ten-thousand-hosts](ten-thousand-hosts.md) | What do membership and the record cost on 10,000 hosts, and what was done about it? |
| [spreading-cut](spreading-cut.md) | What does a cut cost when it takes seconds to spread? |
| [cold-start](cold-start.md) | Why was a healthy rank evicted while a large job started? |

| Groups and interfaces | |
|---|---|
| [errors](errors.md) | Why is a failure thrown inside the library, when its calls return statuses? |
| [one-tree](one-tree.md) | Why do all of a group's collectives use one tree? |
| [halo-object](halo-object.md) | Why does the halo object need no quiet? |
| [fewer-passes](fewer-passes.md) | Which copies of a strip cost time, and which could go? |
| [grid-object](grid-object.md) | Why does the grid object look as it does, is its packing as fast as by hand, and do wider ghosts pay? |
| [openshmem-layer](openshmem-layer.md) | How are 1,800 calls built on `halyard.h` alone? |
| [openshmem-recovery](openshmem-recovery.md) | How are locks and teams recovered? |
| [final-mistakes](final-mistakes.md) | How is a member kept from going on one call behind? |
| [fortran-arrays](fortran-arrays.md) | How does Fortran pass any section of any array? |
| [python](python.md) | Why is the Python package not compiled, and how does Ctrl-C end a collective call? |
| [newcomer-port](newcomer-port.md) | What tripped a programmer who had only the manual, and which mistakes can the library notice? |
| [seismic-kernel](seismic-kernel.md) | What limits the example's step and its set-up? |
| [lock-step](lock-step.md) | Which kind of slack keeps a stall from spreading? |
| [seismic-files](seismic-files.md) | How does the example avoid misreading a model, or destroying a file? |
| [migration](migration.md) | How does a migration keep several loops, and stack each shot exactly once? |

| Checkpoints | |
|---|---|
| [checkpoint-protocol](checkpoint-protocol.md) | Which checkpoint is restored, and how do members agree on when to save? |
| [checkpoint-redundancy](checkpoint-redundancy.md) | Copies or an erasure code? |
| [large-saves](large-saves.md) | What does a save of a GiB cost, in time and in memory, and what is left to gain? |
| [save-cost](save-cost.md) | What does a save cost on small machines, and which bytes need not travel? |
| [save-at-size](save-at-size.md) | How few bytes can a wavefield take, and who should carry them when a few hosts set the pace? |
| [checkpoint-pacing](checkpoint-pacing.md) | What does saving in the background hide, and how is the interval chosen? |
| [useful-steps](useful-steps.md) | Where does the time go when a host is lost every minute? |
| [checkpoint-directory](checkpoint-directory.md) | How do files survive a power loss, local disks and a process that wakes? |
| [files](files.md) | Whose is a checkpoint file, who may remove it, and how is it found on another machine? |
| [files-that-no-save-sees](files-that-no-save-sees.md) | How is a file judged that a step opens and closes, or a child writes? And is CloverLeaf's report whole? |
| [files-by-proof](files-by-proof.md) | When is an undeclared file proven right after a restart, and what can no library see? |
| [side-files](side-files.md) | How does a declared file get a calm run's bytes in every program, and what does that cost? |
| [files-go-back](files-go-back.md) | How does a program's output go back with its checkpoint, and when is a file in doubt? |
| [fields](fields.md) | How does a job resume on other ranks, and how is a whole field moved? |
| [balancing](balancing.md) | Which blocks suit uneven cells and uneven machines? |
| [when-to-balance](when-to-balance.md) | Why did no real job move, and which of a noisy machine's measurements can be believed? |
| [same-blocks-other-shares](same-blocks-other-shares.md) | Can slow hosts get fewer ranks with no bit changed, and does that gain? |
| [resizing](resizing.md) | How does a running job get other ranks, hosts and blocks, and what does that cost? |
| [command-identity](command-identity.md) | When is saved work this command's own? |
| [one-label-one-rule](one-label-one-rule.md) | Which checkpoint does a job take, and which may it remove, wherever they lie? |
| [a-choice-belongs-to-the-job](a-choice-belongs-to-the-job.md) | How does work that the user has rejected stay rejected? |
| [shared-directory](shared-directory.md) | How is a checkpoint committed on a file system that may lack rename, locks or sharing? |
| [upgrading-in-place](upgrading-in-place.md) | How do old files get a label, one disk at a time, and what may `checkpoint remove` remove? |
| [seismic-checkpoints](seismic-checkpoints.md) | How did the example survive before the library had checkpoints? |

| Launching and looking | |
|---|---|
| [spawning](spawning.md) | How are 4,096 processes started, and none left behind? |
| [rendezvous](rendezvous.md) | How do hosts meet, with none of them special? |
| [launchers-at-scale](launchers-at-scale.md) | What did the launchers cost on 1,000 hosts, and what would have failed there? |
| [launcher-waits](launcher-waits.md) | Where does the launcher wait, and what ends each wait? |
| [spares](spares.md) | How do the launchers agree on which spare takes a lost host's index? |
| [exits-and-restarts](exits-and-restarts.md) | Which exits are failures, and which use a restart? |
| [what-a-rank-has-started](what-a-rank-has-started.md) | How does a kill reach a program in another process group? |
| [abort](abort.md) | How does an abort stay ahead of its caller's exit? |
| [ipv6](ipv6.md) | How do IPv6 addresses fit into an endpoint, and why does a job use one version? |
| [review-of-the-keys](review-of-the-keys.md) | Does the key schedule hold? |
| [sealed-launchers](sealed-launchers.md) | How is all that is not a rank's path encrypted, and what does damage cost there? |
| [missing-hosts](missing-hosts.md) | How does a job start with a host missing, and never twice? |
| [one-program](one-program.md) | When do two ranks run the same program? |
| [translated-addresses](translated-addresses.md) | How does a job run behind NAT, or say why it does not? |
| [proving-the-secret](proving-the-secret.md) | Why is a connection proven, and not encrypted? |
| [schedulers-and-packages](schedulers-and-packages.md) | How does a job find itself under Slurm, and how were the packages tried? |
| [serving-pmix](serving-pmix.md) | How does the launcher start an Open MPI program? |
| [devito](devito.md) | How does a Devito operator get checkpoints and halos, and what do they cost? |
| [other-launchers](other-launchers.md) | How does a job start under MPI or Slurm? |
| [status-page](status-page.md) | How do the tools see into a stopped process? |
| [catching-a-stall](catching-a-stall.md) | How is a rare slow step caught, and whose fault was it? |
| [debugging](debugging.md) | How does a rank keep its output, its core dump, and its place through Ctrl-Z? |
| [host-files](host-files.md) | How does one command start a job through ssh, and learn its status? |
| [metrics](metrics.md) | Who serves the job's numbers, and how is the launcher kept safe from its clients? |
| [late-rank](late-rank.md) | How does `halyard why` find the late rank? |

| Testing | |
|---|---|
| [breaking-the-data-path](breaking-the-data-path.md) | The link simulator, and which planted bugs the tests notice |
| [fault-checking](fault-checking.md) | `halyard check`: faults on real processes |
| [checking-checkpoints](checking-checkpoints.md) | How does `halyard check` judge compression, checkpoints and spares, and which bugs does it notice? |
| [campaign-record](campaign-record.md) | The counts of the fault campaigns |
| [breaking-the-launcher](breaking-the-launcher.md) | What did campaigns of real jobs find in the launcher and the store? |
| [build-time](build-time.md) | Where did 16 CPU-minutes of compiling go? |
| [quick-ci](quick-ci.md) | Why did CI take 43 minutes on 32 cores? |
| [what-is-left](what-is-left.md) | What is open or untested on the way to version 0.3? |
| [other-toolchains](other-toolchains.md) | What did it take to build on glibc 2.28, with GCC 16, libc++, fmt 12 and flang, and to run on an old kernel? |
| [cost-of-the-fixes](cost-of-the-fixes.md) | What do the fixes to 0.2.0 cost an exchange, a save and a restore? |
| [promise-list](promise-list.md) | Which promises were withdrawn, and why? |
| [outside-audit](outside-audit.md) | An audit that does not know the code |
| [half-way-check](half-way-check.md) | Which promises a model checked half-way through this round, and what it found |
| [last-check](last-check.md) | Which promises a model checked at the end of this round, on which commit, and what it found |
| [released-programs](released-programs.md) | Do 0.2.0's programs still run, and its checkpoints still open? |
| [attacking-the-code](attacking-the-code.md) | What a hostile reading found |
| [thread-sanitizer](thread-sanitizer.md) | What it is told, and why |
| [audit-record](audit-record.md) | Every run of that audit, and those that failed |
| [performance-record](performance-record.md) | Every comparison with MPI and bare sockets, on one machine and on sixteen |
| [scale-record](scale-record.md) | Every run on up to 1,000 machines, and what went wrong |
| [full-size](full-size.md) | What only a run of release 0.2 on 1,000 machines can show |
| [compression-and-spares-at-size](compression-and-spares-at-size.md) | Do compression, spares and checkpoints hold on 125 machines? |
| [taking-turns](taking-turns.md) | How can a gain of a few percent be seen on machines whose speed drifts twofold? |
| [second-run-at-size](second-run-at-size.md) | What do the sealed step and the shorter restarts make on hundreds of machines? |
| [where-the-time-goes](where-the-time-goes.md) | What do 490 machines do in a start, a step, a save and a restart, and why are the last ones last? |
| [last-run-at-size](last-run-at-size.md) | What does release 0.3 make on 4,096 ranks, calm and through faults, and is its final checksum right? |
| [benchmark-strips](benchmark-strips.md) | What the halo benchmark sends, and how it stops |

## Code that is not in the product

`trials/` has patches of designs that lost. Two were made against code that is not in the history, so read those, or apply them with `git apply --reject`.

| Patch | Its entry | Applies to release 0.2 |
|---|---|---|
| [deputies](trials/deputies.patch) | [restart-at-size](restart-at-size.md) | No: four files of `tools/launcher/record` have changed |
| [divert-exports](trials/divert-exports.patch) | [libraries that a step loads](bugs/snapshots-that-another-clears.md#the-testers-other-gaps) | Not tried |
| [shots-on-own-ranks](trials/shots-on-own-ranks.patch) | [lock-step](lock-step.md) | No: three files of `examples/seismic` have changed |
| [plain-frames-apart](trials/plain-frames-apart.patch) | [against-the-release](against-the-release.md#the-two-that-fell) | No: it is for later code |
| [half-may-be-sick](trials/half-may-be-sick.patch) | [a sick holder](bugs/sick-holder-fails-every-save.md) | No: it is for later code |
| [save-at-a-loops-end](trials/save-at-a-loops-end.patch) | [moves that cost work](bugs/moves-that-cost-work.md) | No: it is for later code |
| [refuse-the-stack](trials/refuse-the-stack.patch) | [Fortran's copies](bugs/fortran-unseen-addresses.md#both-refusals-built) | No: it is for later code |
| [unseen-claims-stand](trials/unseen-claims-stand.patch) | [a second job](bugs/second-job-that-sees-no-lock.md) | No: it is for later code |
| [ring-that-copies](trials/ring-that-copies.patch) | [slow-calls](slow-calls.md) | Yes |
| [solver-timing](trials/solver-timing.patch), [stencil-variants](trials/stencil-variants.patch) | [seismic-kernel](seismic-kernel.md) | Yes |
| [deputy-spreads](trials/deputy-spreads.patch), [save-ways](trials/save-ways.patch), [save-traffic](trials/save-traffic.patch) | [save-at-size](save-at-size.md) | No: they are for later code |
| [work-in-the-wait](trials/work-in-the-wait.patch), [slow-step-switches](trials/slow-step-switches.patch) | [strips-as-they-come](strips-as-they-come.md), [packets-in-a-slow-step](packets-in-a-slow-step.md) | No: they are for later code |
| [sealed-step-switches](trials/sealed-step-switches.patch) | [against-the-release](against-the-release.md) | No: it is for later code |
| [three-axes](trials/three-axes.patch) | [save-cost](save-cost.md) | Yes |
