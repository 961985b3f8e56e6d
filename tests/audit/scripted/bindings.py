"""OpenSHMEM, Python and Fortran: their types, their failures and their endings."""
import pathlib
import re
import signal
import time

from judge import ANSWER, NEXT_CALL
from scripted.case import NOT_OK, OK, PEER_FAILED, scripted_case
from scripted.drills import open_on

SHMEM = {"client": "audit_shmem_drills"}
RETURNS = 1
INTERRUPTED = 2


def open_python(case, hosts, script, parts=None, **options):
    package = pathlib.Path(case.options.halyard).resolve().parents[1] / "python"
    open_on(case, hosts, script, parts, client=pathlib.Path(__file__).parents[1] / "drills/drills.py",
            wrapper=["/usr/bin/python3"], environment={"PYTHONPATH": str(package), "OMP_NUM_THREADS": "1"}, **options)


@scripted_case("OpenSHMEM", hosts=[1, 3])
def shmem_drills(case, hosts):
    """It initializes twice, and ends without shmem_finalize."""
    words = [f"{name}={case.draws.randrange(1 << 30)}" for name in ("ordering", "locks", "teams")]
    open_on(case, hosts, f"init finalize init#2 split {' '.join(words)} plain_store barrier", **SHMEM)
    for word in words:
        case.passes(word)
    case.returns(case.but(), "plain_store", OK, value=range(50 + round(1000 * NEXT_CALL)))
    case.ends(0)


@scripted_case("OpenSHMEM", word=["bad_address", "bad_pe", "bad_handle"])
def shmem_mistake(case, word):
    open_on(case, 1, "init wait", {2: f"init {word}"}, **SHMEM)
    case.ends(1, saying=r"rank 2\b")
    case.require(len(re.findall(r"PE 2\b", case.job.output())) == 1, f"it said {case.job.output()}")
    case.require(not case.event("called", 2, word), "the call returned")


@scripted_case("OpenSHMEM", call=["wait", "lock", "barrier"], how=["kill", "stop"])
def shmem_failure(case, call, how):
    """The victim holds the lock. Each other PE prints one line, and exits."""
    open_on(case, 3, f"init barrier#1 {call}", {3: "init lock barrier#1 hold"}, grace="10s", **SHMEM)
    case.reach(call, case.but(3))
    case.reach("hold", [3])
    at, pids = case.inject(how, 3)[0], case.job.pids(case.but(3))
    case.job.await_(lambda: not any(pathlib.Path(f"/proc/{pid}").exists() for pid in pids), "the others to exit")
    case.require(time.time() < at + ANSWER + NEXT_CALL, f"they took {time.time() - at:.2f} s")
    case.ends(NOT_OK, saying=r"rank 3\b")
    for rank in case.but(3):
        case.require(len(re.findall(rf"PE {rank}: peer failed", case.job.output())) == 1, f"it said {case.job.output()}")


@scripted_case("OpenSHMEM", call=["wait", "lock"], how=["kill", "stop"])
def shmem_restart(case, call, how):
    set_up = f"mode={RETURNS} init split"
    open_on(case, 3, f"{set_up} barrier {call} failed hold", {2: f"{set_up} lock barrier hold"}, restarts=1, **SHMEM)
    case.reach(call, case.but(2))
    case.reach("hold", [2])
    case.set_scripts(f"{set_up} barrier#2 locks teams ordering finalize")
    case.answered(case.but(2), call, case.inject(how, 2)[0])
    case.returns(case.but(2), "failed", PEER_FAILED, value=2)
    for word in "locks", "teams", "ordering":
        case.passes(word)
    case.ends(0)


@scripted_case("Python", hosts=[1, 3])
def python_drills(case, hosts):
    words = [f"{name}={case.draws.randrange(1 << 30)}" for name in ("views", "refusals", "collectives")]
    open_python(case, hosts, f"init signals {' '.join(words)} finalize readable")
    for word in *words, "readable":
        case.passes(word)
    case.ends(0)


@scripted_case("Python", word=["raise", "exit_in_run=1", "exit=0", "exit=4"])
def python_exit(case, word):
    """After a failure the others are told at once. Any other exit finalizes, and so waits for them."""
    is_failure = not word.startswith("exit=")
    theirs = "exit_in_run" if word.startswith("exit_in_run") else "wait" if is_failure else "hold#2 finalize"
    open_python(case, 3, f"resilient signals barrier {theirs}", {3: f"resilient signals barrier hold {word}"}, grace="20s")
    case.reach("hold", [3])
    at = case.release([3])
    if word == "raise":
        case.answered(case.but(3), "wait", at)
    elif not is_failure:
        time.sleep(1.5)
        case.release(case.but(3))
        case.returns(case.but(3), "finalize", OK)
    case.ends(1 if is_failure else int(word[-1]), since=at, within=10)


@scripted_case("Python", call=["wait", "barrier", "allreduce", "exchange", "zeros", "get=5", "finalize"])
def python_interrupt(case, call):
    """Rank 5 is stopped, so rank 0's call blocks. Its other thread runs on."""
    open_python(case, 3, "init signals hold", {0: f"init signals tick hold {call} hold#2"}, failure_timeout="off")
    case.reach("hold")
    case.inject("stop", 5)
    case.release([0])
    began = case.reach(call, [0])
    time.sleep(1)
    case.require(case.job.tail.newest(joined=False)[0].first("tick", began + 0.3), "the call kept the GIL")
    case.returns([0], call, INTERRUPTED, case.signal(signal.SIGINT, [0]), within=ANSWER)


@scripted_case("Output")
def python_loses_no_line(case):
    open_python(case, 1, "init print=4711 hold")
    case.reach("hold")
    case.signal(signal.SIGKILL, case.but())
    case.ends(NOT_OK)
    case.require(case.job.output().count("4711\n") == 6, f"it printed {case.job.output()}")


@scripted_case("Fortran", hosts=[1, 3])
def fortran_drills(case, hosts):
    open_on(case, hosts, "", program=[pathlib.Path(case.options.client).with_name("audit_fortran_drills")])
    case.ends(0)
    case.violations += re.findall("WRONG .*", case.job.output())
    case.require(len(counts := re.findall(r"checks (\d+)", case.job.output())) == 6, f"it said {case.job.output()}")
    case.checks += sum(map(int, counts))
