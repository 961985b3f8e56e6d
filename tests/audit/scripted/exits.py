"""The table "How a job ends" in docs/cluster.md, and the rest of what that page says of the launcher."""
import signal
import time

from harness import send_signal
from judge import ANSWER
from scripted.case import NOT_OK, OK, READY, scripted_case

GRACE, SLACK = 4, 1
STUBBORN = "hold#1 hold#2 hold#3"  # outlasts two signals


def open_on(case, hosts, script, parts=None, **options):
    case.open(script, parts, hosts=hosts, each=6 // hosts, grace=f"{GRACE}s", **options)


def signal_launcher(case, host, number):
    case.faults["signal to a launcher"] += 1
    at = time.time()
    send_signal([case.job.launchers[host].process.pid], number)
    return at


@scripted_case("Exit status", hosts=[1, 3], how=["exit", "kill", "stop"])
def first_failure(case, hosts, how):
    """The others fail at once with another status, but for one, which has to be killed."""
    victim, stubborn = case.draws.sample(range(6), 2)
    status = {"exit": case.draws.randrange(4, 126), "kill": 128 + signal.SIGKILL, "stop": 1}[how]
    open_on(case, hosts, f"{READY} wait exit=3",
            {victim: f"{READY} hold exit={status}", stubborn: f"{READY} {STUBBORN}"})
    case.reach("hold", [victim])
    case.reach("wait", case.but(victim, stubborn))
    at = case.release([victim]) if how == "exit" else case.inject(how, victim)[0]
    case.ends(status, saying=rf"rank {victim}\b")
    case.ends(status, [stubborn * hosts // 6], at, GRACE, GRACE + SLACK + ANSWER * (how == "stop"))
    case.leaves_nobody()


@scripted_case("Exit status", host=[0, 2])
def lost_host(case, host):
    """A launcher that is killed takes its ranks with it."""
    open_on(case, 3, f"{READY} wait exit=3")
    case.reach("wait")
    at, lost = signal_launcher(case, host, signal.SIGKILL), case.job.ranks_on(host)
    case.answered(case.but(*lost), "wait", at, named=lost)
    case.ends(1, {0, 1, 2} - {host}, at, within=ANSWER + GRACE + SLACK,
               saying=rf"host {host}\b|ranks? ({lost[0]}|{lost[1]})\b")
    case.leaves_nobody()


@scripted_case("Exit status")
def failure_after_finalize(case):
    """The launchers whose ranks ended well share the status."""
    open_on(case, 3, f"{READY} finalize", {3: f"{READY} finalize sleep=1 exit=9"}, restarts=2)
    case.ends(9, saying=r"rank 3\b")


@scripted_case("Exit status")
def restarts_run_out(case):
    open_on(case, 3, f"{READY} wait exit=1", restarts=1)
    case.reach("wait")
    case.set_scripts("init alloc barrier#2 hold")
    case.inject("kill", 2)
    case.returns(case.but(), "barrier#2", OK)
    case.ends(NOT_OK, since=case.inject("kill", 3)[0], after=GRACE, within=GRACE + SLACK)
    case.leaves_nobody()


@scripted_case("Exit status", flaw=["missing", "different"])
def no_rank_starts_without_every_host(case, flaw):
    began = time.time()
    open_on(case, 3, "init", absent=[2], startup_timeout="3s")
    if flaw == "different":
        case.job.program.append("more")
        case.job.launch(2)
        case.ends(NOT_OK, [2])
    case.ends(NOT_OK, [0, 1], began, within=4 + SLACK, saying=r"\b2\b")
    case.require(not case.job.tail.newest(joined=False), "a rank was started")


@scripted_case("Abort", hosts=[1, 3], restarts=[0, 2], status=[0, 42])
def abort(case, hosts, restarts, status):
    """It returns, and nobody is replaced. A rank that is stopped or makes no call is killed too."""
    caller, stubborn, stopped = case.draws.sample(range(6), 3)
    open_on(case, hosts, f"{READY} wait exit=3",
            {caller: f"{READY} hold abort={status} exit=5", stubborn: f"{READY} {STUBBORN}"}, restarts=restarts)
    case.reach("hold", [caller])
    case.reach("wait", case.but(caller, stubborn))
    pids = case.job.pids(case.but())
    case.inject("stop", stopped)
    at = case.release([caller])
    case.returns([caller], f"abort={status}", OK, within=SLACK)
    case.ends(status, since=at, within=1 + SLACK, saying=rf"rank {caller}\b" if status else None)
    case.ends(status, [stubborn * hosts // 6], at, 1, 1 + SLACK)
    case.require(case.job.pids(case.but()) == pids, "a rank was replaced")
    case.leaves_nobody()


@scripted_case("Exit status", hosts=[1, 3], name=["INT", "TERM", "HUP", "QUIT"])
def signalled(case, hosts, name):
    """Only Ctrl-C ends a job whose hosts can be replaced."""
    number, host = signal.Signals["SIG" + name], case.draws.randrange(hosts)
    open_on(case, hosts, f"{READY} {STUBBORN}", restarts=2 * (hosts == 1 or name == "INT"))
    case.reach("hold#1")
    at, allowed = signal_launcher(case, host, number), 3 if name == "INT" else GRACE
    case.returns(case.but() if name == "INT" else case.job.ranks_on(host), "hold#1", OK, value=number)
    case.ends(128 + number, since=at, after=allowed, within=allowed + SLACK)
    case.leaves_nobody()


@scripted_case("Exit status")
def second_signal(case):
    open_on(case, 1, f"{READY} hold {STUBBORN}")
    case.reach("hold")
    signal_launcher(case, 0, signal.SIGUSR2)
    case.returns(case.but(), "hold", OK, value=signal.SIGUSR2)
    signal_launcher(case, 0, signal.SIGTERM)
    time.sleep(0.5)  # two at once count as one
    case.ends(128 + signal.SIGTERM, since=signal_launcher(case, 0, signal.SIGTERM), within=SLACK)
    case.leaves_nobody()
