"""The table "How a job ends" in docs/cluster.md, and the rest of what that page says of the launcher."""
import signal
import time

from harness import send_signal
from judge import ANSWER
from scenes.stage import NOT_OK, OK, READY, scene

GRACE, SLACK = 4, 1
STUBBORN = "hold#1 hold#2 hold#3"  # outlasts two signals


def open_on(stage, hosts, script, parts=None, **options):
    stage.open(script, parts, hosts=hosts, each=6 // hosts, grace=f"{GRACE}s", **options)


def signal_launcher(stage, host, number):
    stage.faults["signal to a launcher"] += 1
    at = time.time()
    send_signal([stage.job.launchers[host].process.pid], number)
    return at


@scene("Exit status", hosts=[1, 3], how=["exit", "kill", "stop"])
def first_failure(stage, hosts, how):
    """The others fail at once with another status, but for one, which has to be killed."""
    victim, stubborn = stage.draws.sample(range(6), 2)
    status = {"exit": stage.draws.randrange(4, 126), "kill": 128 + signal.SIGKILL, "stop": 1}[how]
    open_on(stage, hosts, f"{READY} wait exit=3",
            {victim: f"{READY} hold exit={status}", stubborn: f"{READY} {STUBBORN}"})
    stage.reach("hold", [victim])
    stage.reach("wait", stage.but(victim, stubborn))
    at = stage.cue([victim]) if how == "exit" else stage.harm(how, victim)[0]
    stage.ends(status, saying=rf"rank {victim}\b")
    stage.ends(status, [stubborn * hosts // 6], at, GRACE, GRACE + SLACK + ANSWER * (how == "stop"))
    stage.leaves_nobody()


@scene("Exit status", host=[0, 2])
def lost_host(stage, host):
    """A launcher that is killed takes its ranks with it."""
    open_on(stage, 3, f"{READY} wait exit=3")
    stage.reach("wait")
    at, lost = signal_launcher(stage, host, signal.SIGKILL), stage.job.ranks_on(host)
    stage.answered(stage.but(*lost), "wait", at, named=lost)
    stage.ends(1, {0, 1, 2} - {host}, at, within=ANSWER + GRACE + SLACK,
               saying=rf"host {host}\b|ranks? ({lost[0]}|{lost[1]})\b")
    stage.leaves_nobody()


@scene("Exit status")
def failure_after_finalize(stage):
    """The launchers whose ranks ended well share the status."""
    open_on(stage, 3, f"{READY} finalize", {3: f"{READY} finalize sleep=1 exit=9"}, restarts=2)
    stage.ends(9, saying=r"rank 3\b")


@scene("Exit status")
def restarts_run_out(stage):
    open_on(stage, 3, f"{READY} wait recover barrier#2 hold", restarts=1)
    stage.reach("wait")
    stage.cast(2, "init alloc recover barrier#2 hold")
    stage.harm("kill", 2)
    stage.returns(stage.but(), "barrier#2", OK)
    stage.ends(NOT_OK, since=stage.harm("kill", 3)[0], after=GRACE, within=GRACE + SLACK)
    stage.leaves_nobody()


@scene("Exit status", flaw=["missing", "different"])
def no_rank_starts_without_every_host(stage, flaw):
    began = time.time()
    open_on(stage, 3, "init", absent=[2], startup_timeout="3s")
    if flaw == "different":
        stage.job.program.append("more")
        stage.job.launch(2)
        stage.ends(NOT_OK, [2])
    stage.ends(NOT_OK, [0, 1], began, within=4 + SLACK, saying=r"\b2\b")
    stage.require(not stage.job.tail.newest(joined=False), "a rank was started")


@scene("Abort", hosts=[1, 3], restarts=[0, 2], status=[0, 42])
def abort(stage, hosts, restarts, status):
    """It returns, and nobody is replaced. A rank that is stopped or makes no call is killed too."""
    caller, stubborn, stopped = stage.draws.sample(range(6), 3)
    open_on(stage, hosts, f"{READY} wait exit=3",
            {caller: f"{READY} hold abort={status} exit=5", stubborn: f"{READY} {STUBBORN}"}, restarts=restarts)
    stage.reach("hold", [caller])
    stage.reach("wait", stage.but(caller, stubborn))
    pids = stage.job.pids(stage.but())
    stage.harm("stop", stopped)
    at = stage.cue([caller])
    stage.returns([caller], f"abort={status}", OK, within=SLACK)
    stage.ends(status, since=at, within=1 + SLACK, saying=rf"rank {caller}\b" if status else None)
    stage.ends(status, [stubborn * hosts // 6], at, 1, 1 + SLACK)
    stage.require(stage.job.pids(stage.but()) == pids, "a rank was replaced")
    stage.leaves_nobody()


@scene("Exit status", hosts=[1, 3], name=["INT", "TERM", "HUP", "QUIT"])
def signalled(stage, hosts, name):
    """Only Ctrl-C ends a job whose hosts can be replaced."""
    number, host = signal.Signals["SIG" + name], stage.draws.randrange(hosts)
    open_on(stage, hosts, f"{READY} {STUBBORN}", restarts=2 * (hosts == 1 or name == "INT"))
    stage.reach("hold#1")
    at, allowed = signal_launcher(stage, host, number), 3 if name == "INT" else GRACE
    stage.returns(stage.but() if name == "INT" else stage.job.ranks_on(host), "hold#1", OK, value=number)
    stage.ends(128 + number, since=at, after=allowed, within=allowed + SLACK)
    stage.leaves_nobody()


@scene("Exit status")
def second_signal(stage):
    open_on(stage, 1, f"{READY} hold {STUBBORN}")
    stage.reach("hold")
    signal_launcher(stage, 0, signal.SIGUSR2)
    stage.returns(stage.but(), "hold", OK, value=signal.SIGUSR2)
    signal_launcher(stage, 0, signal.SIGTERM)
    time.sleep(0.5)  # two at once count as one
    stage.ends(128 + signal.SIGTERM, since=signal_launcher(stage, 0, signal.SIGTERM), within=SLACK)
    stage.leaves_nobody()
