"""The cases that run drills/: calls whose right results are known, and checkpoints in a loop of the program's own."""
import pathlib
import re
import signal
import time

from scripted.case import EXITED, INVALID_ARGUMENT, MISMATCH, NOT_OK, OK, PEER_FAILED, READY, alive, scripted_case

IMPAIRED = "drop=0.005,dup=0.005,delay=500us,jitter=3ms"


def open_on(case, hosts, script, parts=None, **options):
    """Six ranks. Between hosts, frames are lost, repeated and delayed."""
    case.open(script, parts, hosts=hosts, each=6 // hosts, **({"impair": IMPAIRED} if hosts > 1 else {}), **options)


@scripted_case("Drills", name=["frees", "full_heap", "nans", "words", "threads", "wrong_edges", "different_grids",
                               "regions"], hosts=[1, 3])
def drill(case, name, hosts):
    """A rank is stopped for a moment meanwhile."""
    word = f"{name}={case.draws.randrange(1 << 30)}"
    open_on(case, hosts, f"init {word} hold")
    case.reach(word)
    case.inject("stop", victim := case.draws.randrange(6))
    time.sleep(0.3)
    case.heal("stop", victim)
    case.passes(word)


@scripted_case("Drills", hosts=[1, 3])
def different_fields(case, hosts):
    word = f"different_fields={case.draws.randrange(1 << 30)}"
    open_on(case, hosts, f"init {word} hold")
    case.returns(case.but(), word, OK)
    case.require(any(case.event("called", rank, word)["value"] for rank in case.but()), "nobody had HALYARD_MISMATCH")


@scripted_case("Mistakes", how=["refused", "skipped"], hosts=[1, 3])
def left_out(case, how, hosts):
    word = f"{how}={case.draws.randrange(1 << 30)}"
    open_on(case, hosts, f"init {word} hold")
    case.passes(word)


@scripted_case("Drills", hosts=[1, 3, 6])
def kept_strips(case, hosts):
    word = f"kept_strips={case.draws.randrange(1 << 30)}"
    open_on(case, hosts, f"brittle resilient {word} hold", restarts=10)
    for _ in range(3):
        since = time.time()
        case.job.await_(lambda: sum(any(event["word"] == "steps" and event["at"] > since or event["event"] == "called"
                                        and event["word"] == word and event["status"] == OK for event in process.all("calling", "called"))
                                    for process in case.job.tail.newest(joined=False).values()) == 6, "the steps")
        if any(case.event("called", rank, word) for rank in case.but()):
            break
        pids = set(case.job.pids(case.but()))
        case.inject("kill", case.draws.randrange(6))
        case.job.await_(lambda: pids.isdisjoint(case.job.pids(case.but())), "a restart")
    case.passes(word)


@scripted_case("Fence")
def fence_between_routes(case):
    word = "fence_between_routes=20"
    case.open(f"init {word} hold", {3: f"init {word} exit=9"}, hosts=1, each=4, grace="100s")
    case.passes(word, [0, 1])


@scripted_case("Not started", hosts=[1, 3])
def not_started(case, hosts):
    """With `keep_memory`, the heap outlasts the job."""
    open_on(case, hosts, "not_started#1 init_keeping mark=77 in_a_child last_error finalize not_started#2 marked")
    for word in "not_started#1", "in_a_child", "last_error", "not_started#2":
        case.passes(word)
    case.returns(case.but(), "marked", OK, value=77)
    case.ends(0)


@scripted_case("Manners")
def threads_block_signals(case):
    open_on(case, 3, "init alloc checkpoints=0 restore save=1 saved hold")
    case.reach("hold")
    blockable = signal.valid_signals() - {signal.SIGKILL, signal.SIGSTOP}
    for pid in case.job.pids(case.but()):
        for thread in set(pathlib.Path(f"/proc/{pid}/task").iterdir()) - {pathlib.Path(f"/proc/{pid}/task/{pid}")}:
            blocked = int(re.search(r"SigBlk:\s*(\w+)", (thread / "status").read_text())[1], 16)
            case.require(all(blocked >> number - 1 & 1 for number in blockable), f"a thread blocks only {blocked:x}")


@scripted_case("Resign", hosts=[1, 3])
def resign(case, hosts):
    """The process stays, while all the others write to it."""
    victim = case.draws.randrange(6)
    open_on(case, hosts, f"init mark hammer={victim} hold", {victim: "init mark resign_in_a_wait hold"}, grace="30s")
    case.answered(case.but(victim), f"hammer={victim}", case.reach("resign_in_a_wait", [victim]) + 0.2, named=victim,
                  cause=EXITED)
    case.passes("resign_in_a_wait", [victim])


@scripted_case("Fencing", hosts=[1, 3], turn=range(4))
def woken_reader(case, hosts, turn):
    """It is stopped at some point of a get from its own host, and woken when its target has moved on."""
    open_on(case, hosts, "init alloc mark wait poison hold", {1: "init alloc mark peek=0 hold"}, grace="30s")
    case.reach("peek=0", [1])
    case.inject("stop", 1)
    case.reach("hold", case.but(1))
    case.heal("stop", 1)
    case.job.await_(lambda: case.event("called", 1, "peek=0") or not alive(case.job.pids([1])[0]), "its answer, or its end")
    case.checks += 1


def damage_packets(case, one_in, places):
    """Sets a byte of some TCP packets, at one of these places in the payload. On these links no checksum is checked."""
    for machine in case.job.machines:
        machine.filter()
        for place in places:
            rule = (f"iifname eth0 tcp dport != 7000 tcp sport != 7000 numgen random mod {one_in} == 0 "
                    f"@th,{8 * (32 + place)},8 set {case.draws.choice([1, 0x7f, 0xff, case.draws.randrange(256)])}")
            machine.output("nft", f"add rule ip faults in {rule}")
    case.faults["damaged packets"] += 1


@scripted_case("Malformed frames", turn=range(4))
def damaged_frames(case, turn):
    """No process may crash, grow or be written to outside its regions, whatever else becomes of the job."""
    case.open("init flood=4 hold", grace="30s")
    case.reach("flooding")
    damage_packets(case, 200, case.draws.sample(range(64), 16))
    case.passes("flood=4")
    for pid in case.job.pids(case.but()):
        peak = int(re.search(r"VmHWM:\s*(\d+)", pathlib.Path(f"/proc/{pid}/status").read_text())[1])
        case.require(peak < 256 << 10, f"a rank took {peak} KiB")


@scripted_case("Contexts", how=["stop", "cut"])
def contexts_are_independent(case, how):
    """A put to rank 5 cannot land until the end."""
    case.open(f"{READY} hold", {0: f"{READY} hold send=5,1 send=2,1 quiet_rank=2 context send=3,1 quiet hold#2"},
              failure_timeout="off")
    case.reach("hold")
    case.inject(how, 5)
    case.release([0])
    for word in "quiet_rank=2", "quiet":
        case.returns([0], word, OK)


@scripted_case("Recover", hosts=[1, 3], how=["exit", "kill"])
def all_ranks_exit(case, hosts, how):
    open_on(case, hosts, "resilient alloc barrier hold exit=3", restarts=6)
    case.reach("hold")
    case.set_scripts("resilient alloc barrier#2 finalize")
    case.faults[how] += 6
    case.signal(signal.SIGKILL if how == "kill" else signal.SIGUSR1, case.but())
    case.returns(case.but(), "barrier#2", OK)
    case.ends(0)


@scripted_case("Recover", hosts=[1, 3])
def group_that_lost_nobody_goes_on(case, hosts):
    """There are no restarts. Ranks 2 and 3 are in both groups, and rank 5 only in the second."""
    set_up = "resilient alloc overlapping barrier wait"
    open_on(case, hosts, f"{set_up} sync_in=1 sync_in=0 hold", {0: f"{set_up} sync_in=0 hold", 1: f"{set_up} sync_in=0 hold",
                                                                4: f"{set_up} sync_in=1 hold"})
    case.reach("wait")
    case.inject("kill", 5)
    case.returns([2, 3, 4], "sync_in=1", PEER_FAILED)
    case.returns([0, 1, 2, 3], "sync_in=0", OK)


@scripted_case("Saved", hosts=[1, 3, 6])
def own_loop(case, hosts):
    """Two ranks die once the wait has returned, and two more after each restore, with no new save between."""
    open_on(case, hosts, "resilient alloc checkpoints=0 restore save=3 save=5 saved wait exit=1", restarts=6)
    for turn in range(3):
        case.reach(f"wait#{turn - 1}" if turn else "wait")
        victims = case.draws.sample(range(6), 2)
        case.set_scripts(f"resilient alloc checkpoints=0 restore#{turn} saved#{turn} wait#{turn} exit=1")
        case.faults["kill"] += 2
        case.signal(signal.SIGSTOP, victims)
        case.signal(signal.SIGKILL, victims)
        case.returns(case.but(), f"restore#{turn}", OK, value=5)


@scripted_case("Saved", ending=["saved", "drop"])
def own_loop_in_a_directory(case, ending):
    """Every rank dies when the first has seen the wait, or the destruction, return. The disk has room for three."""
    disk = case.disk(round(3.4 * 6 * 2 ** 21))
    saves = " ".join(f"save={step}" for step in range(1, 9))
    case.open(f"resilient checkpoints=1 restore {saves} {ending} hold", hosts=1, each=6, environment={"AUDIT_DIRECTORY": str(disk)})
    case.job.await_(lambda: any(case.event("called", rank, ending) for rank in case.but()), "the last save")
    case.faults["kill"] += 6
    case.signal(signal.SIGKILL, case.but())
    case.ends(NOT_OK)
    size = sum(path.stat().st_size for path in disk.rglob("*") if path.is_file())
    case.require(size > 2 * 6 * 2 ** 21, f"only {size} bytes were left")
    for rank in case.but():
        case.set_script(rank, "resilient checkpoints=1 restore#2 finalize")
    case.job.launch(0)
    case.returns(case.but(), "restore#2", OK, value=8)


@scripted_case("Mistakes", mistake=range(5), hosts=[1, 3])
def mistaken_loop(case, mistake, hosts):
    """No member's loop ends well. The mistakes are listed in drills/checkpoints.cc."""
    word = f"mistaken_loop={mistake}"
    open_on(case, hosts, f"resilient {word} finalize")
    case.returns(case.but(), word, NOT_OK)
    case.returns([1], word, [INVALID_ARGUMENT, MISMATCH])
