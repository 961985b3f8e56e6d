"""Calls that wait for a time or for a slow peer, and the settings that change how long that may be."""
import signal
import time

from harness import send_signal
from judge import ANSWER, GRACE, NEXT_CALL
from scripted.case import BAD_SETTING, FAULTS, NOT_OK, OK, PEER_FAILED, READY, TIMED_OUT, Case, scripted_case

WAITS = "wait", "wait_any", "wait_all"
PAUSE = 1.5
DEADLINE = 6  # HALYARD_STARTUP_TIMEOUT, where a scripted case waits for it


@scripted_case("Timeouts", call=WAITS)
def timeout(case, call):
    """One that passes is no failure, and a signal or a failure does not wait for a long one."""
    lengths = 0.000001, 0.003, 0.2, 3.5
    timed = " ".join(f"{call}={seconds}" for seconds in lengths)
    case.open(f"{READY} {timed} {call}=30 hold", {0: f"{READY} hold send=2,0 send=1,0 hold#2"})
    for seconds in lengths:
        case.returns(case.but(0), f"{call}={seconds}", TIMED_OUT, after=seconds, within=seconds + NEXT_CALL)
    case.returns([1, 2], f"{call}=30", OK, case.release([0]), within=NEXT_CALL)
    case.answered([3, 4, 5], f"{call}=30", case.inject("stop", 0)[0], named=0)


@scripted_case("Failure timeout", seconds=[1, 6], how=FAULTS)
def failure_timeout(case, seconds, how):
    """The times scale: a pause of 0.75 times it is no failure, and the answer comes within 1.5 times it."""
    victim = case.draws.randrange(6)
    case.open("init_to_rejoin alloc barrier wait hold", restarts=int(how != "cut"), failure_timeout=f"{seconds}s")
    time.sleep(case.reach("wait") + 1 - time.time())
    case.inject("stop", victim)
    time.sleep(0.75 * seconds)
    case.heal("stop", victim)
    time.sleep(seconds)
    case.require(not any(case.event("called", rank, "wait") for rank in case.but()), "the pause was a failure")
    at, hit = case.inject(how, victim)
    earliest, latest = (0, NEXT_CALL) if how == "kill" else (0.75 * seconds, 1.5 * seconds)
    case.returns(case.but(*hit), "wait", PEER_FAILED, at, earliest, latest, named=hit)
    if how == "cut":
        case.returns(hit, "wait", PEER_FAILED, at, earliest, latest)


@scripted_case("Failure timeout", how=["stop", "cut"], restarts=[0, 1])
def failure_timeout_off(case, how, restarts):
    """Silence means nothing, even with data on its way and past the start-up deadline. An exit still does."""
    case.open(f"{READY} hold send=3,1 quiet barrier#2 wait hold#2", {3: f"{READY} barrier#2 read=1 hold"}, restarts=restarts,
               failure_timeout="off", startup_timeout=f"{DEADLINE}s")
    case.reach("hold", case.but(3))
    case.inject(how, 3)
    case.release(case.but(3))
    time.sleep(DEADLINE + 4)
    case.returns(case.but(), "barrier#2", OK, case.heal(how, 3), within=15)
    case.returns([3], "read=1", OK, value=5)
    case.answered(case.but(3), "wait", case.inject("kill", 3)[0], named=3)


@scripted_case("Failure timeout", setting=["60s", "off"], how=["stop", "cut"])
def launchers_are_as_patient(case, setting, how):
    """A whole host, launcher and all, is silent for longer than the launchers would allow before the ranks join."""
    case.open(f"{READY} hold barrier#2 finalize", restarts=1, failure_timeout=setting)
    case.reach("hold")
    host = case.draws.randrange(3)
    pids = case.job.everything_on(host) * (how == "stop")
    case.inject(how, 2 * host)
    send_signal(pids, signal.SIGSTOP)
    time.sleep(35)
    send_signal(pids, signal.SIGCONT)
    case.heal(how, 2 * host)
    case.release()
    case.ends_well()


@scripted_case("Failure timeout", flaw=["malformed", "misspelt"])
def bad_setting(case, flaw):
    setting = "HALYARD_FAILURE_TIMEOUT=soon" if flaw == "malformed" else "HALYARD_FAILURE_TIMOUT=5s"
    case.open("init", hosts=1, each=1, wrapper=["env", setting])
    case.returns([0], "init", BAD_SETTING if flaw == "malformed" else OK)  # a misspelling only draws a warning


def strangers_to_each_other(case, call, only="ip protocol tcp", **settings):
    """Rank 5 is about to make `call`, its first contact with rank 3, to which TCP does not pass, or nothing does."""
    case.open("init alloc wait finalize", {5: f"init alloc hold {call} hold#2"}, hosts=8, each=1, relay="off", **settings)
    case.reach("wait", case.but(5))
    case.reach("hold", [5])
    case.faults["cut of TCP" if only else "route that is not open"] += 1
    case.job.machines[3].filter(f"ip saddr {case.job.machines[5].address} {only} drop")
    return case.release([5])


@scripted_case("Connect", call=["connect=3", "get=3"])
def slow_first_contact(case, call):
    """It may take longer than the 3 s if halyard_connect makes it on a route that is not open, or if the setting allows."""
    strangers_to_each_other(case, call, **({"first_contact_timeout": "20s"} if call == "get=3" else {"only": ""}))
    time.sleep(5)
    case.returns([5], call, OK, case.heal("cut", 3), within=6)
    time.sleep(ANSWER)
    case.require(not any(case.event("called", rank, "wait") for rank in case.but()), "a rank was given up")


@scripted_case("Connect", call=["connect=3", "get=3"])
def plain_first_contact(case, call):
    case.answered([5], call, strangers_to_each_other(case, call))


@scripted_case("Connect", how=["kill", "stop"])
def connect_is_interrupted(case, how):
    strangers_to_each_other(case, "connect=3", only="")
    time.sleep(1)
    case.answered([5], "connect=3", case.inject(how, 3)[0], named=3)


@scripted_case("Connect")
def connect_meets_its_deadline(case):
    at = strangers_to_each_other(case, "connect=3", only="", startup_timeout=f"{DEADLINE}s")
    case.returns([5], "connect=3", [PEER_FAILED, TIMED_OUT], at, DEADLINE, DEADLINE + ANSWER)


@scripted_case("Halo quiet", how=["stop", "kill"])
def halo_quiet(case, how):
    """It waits for a neighbour that is stopped, and not for one that has failed."""
    case.open(f"{READY} halo hold halo_start halo_quiet halo_wait hold#2")
    case.reach("hold")
    case.inject("stop", 2)
    case.release()
    time.sleep(PAUSE - 0.2)
    if how == "kill":
        case.answered([1], "halo_quiet", case.inject("kill", 2)[0], named=2)
    else:
        case.returns([1], "halo_quiet", OK, case.heal("stop", 2), within=ANSWER)
        case.returns(case.but(), "halo_wait", OK)


@scripted_case("Failed quiet", call=["quiet", "destroy"], size=[1, 80])
def puts_left_to_a_stopped_rank(case, call, size):
    """They go on from copies, in a job without restarts."""
    case.open(f"{READY} hold", {0: f"{READY} context get=2 get=4 hold send=4,0 send=2,{size} {call} {'quiet_rank=2' * (call == 'quiet')} hold#2",
                                2: f"{READY} hold sleep=4 read={size} hold#2"}, failure_timeout="6s", grace="30s")
    case.reach("hold", [0, 2])
    case.inject("stop", 2)
    case.inject("stop", 4)
    case.release([0, 2])
    case.reach(call, [0])
    case.returns([0], call, PEER_FAILED, case.inject("kill", 4)[0], within=GRACE + 2 * NEXT_CALL, named=4)
    time.sleep(0.5)
    woken = case.heal("stop", 2)
    if call == "quiet":
        case.returns([0], "quiet_rank=2", OK, woken, within=10)
    case.returns([2], f"read={size}", OK, value=1)


@scripted_case("Cut in set-up", call=["alloc", "group=6", "halo"])
def cut_in_set_up(case, call):
    """Both sides are told. The side that has had every member's word may finish the call, and is told by its next."""
    victim = case.draws.randrange(6)
    case.open(f"init {call} barrier exit=1", {victim: f"init hold {call} barrier exit=1"})
    case.reach(call, case.but(victim))
    at, hit = case.inject("cut", victim)
    case.release([victim])
    case.answered(case.but(*hit), call, at, named=hit)
    case.returns(hit, call, [OK, PEER_FAILED])
    case.answered(hit, "barrier", at)


@scripted_case("Cut in set-up", host=[0, 2], end=["brief", "healed", "never"])
def cut_before_init(case, host, end):
    """Only the launchers can notice it. One that heals after 1.5 s fails nobody, and one of 4 s is answered."""
    case.open("hold init alloc barrier finalize", grace="2s", startup_timeout=f"{DEADLINE if end == 'never' else 60}s")
    case.reach("hold")
    case.inject("cut", 2 * host)
    at = case.release()
    if end == "never":
        case.returns(case.but(), "init", NOT_OK, at, within=DEADLINE + ANSWER)
    else:
        time.sleep(1.5 if end == "brief" else 4)
        case.heal("cut", 2 * host)
        case.ends_well() if end == "brief" else case.returns(case.but(), "init", NOT_OK, at, within=ANSWER)


@scripted_case("Cut in set-up", take=range(32))
def brief_cut_after_the_launchers_talk(case: Case, take: int) -> None:
    """If it takes a delayed acknowledgement, their connection later looks healed while TCP still backs off."""
    cut_before_init(case, 0, "brief")
