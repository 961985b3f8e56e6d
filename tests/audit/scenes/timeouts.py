"""Calls that wait for a time or for a slow peer, and the settings that change how long that may be."""
import signal
import time

from harness import send_signal
from judge import ANSWER, GRACE, NEXT_CALL
from scenes.stage import BAD_SETTING, HARMS, NOT_OK, OK, PEER_FAILED, READY, TIMED_OUT, scene

WAITS = "wait", "wait_any", "wait_all"
PAUSE = 1.5
DEADLINE = 6  # HALYARD_STARTUP_TIMEOUT, where a scene waits for it


@scene("Timeouts", call=WAITS)
def timeout(stage, call):
    """One that passes is no failure, and a signal or a failure does not wait for a long one."""
    lengths = 0.000001, 0.003, 0.2, 3.5
    timed = " ".join(f"{call}={seconds}" for seconds in lengths)
    stage.open(f"{READY} {timed} {call}=30 hold", {0: f"{READY} hold send=2,0 send=1,0 hold#2"})
    for seconds in lengths:
        stage.returns(stage.but(0), f"{call}={seconds}", TIMED_OUT, after=seconds, within=seconds + NEXT_CALL)
    stage.returns([1, 2], f"{call}=30", OK, stage.cue([0]), within=NEXT_CALL)
    stage.answered([3, 4, 5], f"{call}=30", stage.harm("stop", 0)[0], named=0)


@scene("Failure timeout", seconds=[1, 6], how=HARMS)
def failure_timeout(stage, seconds, how):
    """The times scale: a pause of 0.75 times it is no failure, and the answer comes within 1.5 times it."""
    victim = stage.draws.randrange(6)
    stage.open(f"{READY} wait hold", restarts=int(how != "cut"), failure_timeout=f"{seconds}s")
    time.sleep(stage.reach("wait") + 1 - time.time())
    stage.harm("stop", victim)
    time.sleep(0.75 * seconds)
    stage.mend("stop", victim)
    time.sleep(seconds)
    stage.require(not any(stage.event("called", rank, "wait") for rank in stage.but()), "the pause was a failure")
    at, hit = stage.harm(how, victim)
    earliest, latest = (0, NEXT_CALL) if how == "kill" else (0.75 * seconds, 1.5 * seconds)
    stage.returns(stage.but(*hit), "wait", PEER_FAILED, at, earliest, latest, named=hit)
    if how == "cut":
        stage.returns(hit, "wait", PEER_FAILED, at, earliest, latest)


@scene("Failure timeout", how=["stop", "cut"], restarts=[0, 1])
def failure_timeout_off(stage, how, restarts):
    """Silence means nothing, even with data on its way and past the start-up deadline. An exit still does."""
    stage.open(f"{READY} hold send=3,1 quiet barrier#2 wait hold#2", {3: f"{READY} barrier#2 read=1 hold"}, restarts=restarts,
               failure_timeout="off", startup_timeout=f"{DEADLINE}s")
    stage.reach("hold", stage.but(3))
    stage.harm(how, 3)
    stage.cue(stage.but(3))
    time.sleep(DEADLINE + 4)
    stage.returns(stage.but(), "barrier#2", OK, stage.mend(how, 3), within=15)
    stage.returns([3], "read=1", OK, value=5)
    stage.answered(stage.but(3), "wait", stage.harm("kill", 3)[0], named=3)


@scene("Failure timeout", setting=["60s", "off"], how=["stop", "cut"])
def launchers_are_as_patient(stage, setting, how):
    """A whole host, launcher and all, is silent for longer than the launchers would allow before the ranks join."""
    stage.open(f"{READY} hold barrier#2 finalize", restarts=1, failure_timeout=setting)
    stage.reach("hold")
    host = stage.draws.randrange(3)
    pids = stage.job.everything_on(host) * (how == "stop")
    stage.harm(how, 2 * host)
    send_signal(pids, signal.SIGSTOP)
    time.sleep(35)
    send_signal(pids, signal.SIGCONT)
    stage.mend(how, 2 * host)
    stage.cue()
    stage.ends_well()


@scene("Failure timeout", flaw=["malformed", "misspelt"])
def bad_setting(stage, flaw):
    setting = "HALYARD_FAILURE_TIMEOUT=soon" if flaw == "malformed" else "HALYARD_FAILURE_TIMOUT=5s"
    stage.open("init", hosts=1, each=1, wrapper=["env", setting])
    stage.returns([0], "init", BAD_SETTING if flaw == "malformed" else OK)  # a misspelling only draws a warning


def strangers_to_each_other(stage, call, **settings):
    """Rank 5 is about to make `call`, its first contact with rank 3, to which TCP does not pass."""
    stage.open("init alloc wait finalize", {5: f"init alloc hold {call} hold#2"}, hosts=8, each=1, **settings)
    stage.reach("wait", stage.but(5))
    stage.reach("hold", [5])
    stage.faults["cut of TCP"] += 1
    stage.job.machines[3].filter(f"ip saddr {stage.job.machines[5].address} ip protocol tcp drop")
    return stage.cue([5])


@scene("Connect", call=["connect=3", "get=3"])
def slow_first_contact(stage, call):
    """It may take longer than the 3 s if it is halyard_connect that makes it, or if the setting allows."""
    strangers_to_each_other(stage, call, **({"first_contact_timeout": "20s"} if call == "get=3" else {}))
    time.sleep(5)
    stage.returns([5], call, OK, stage.mend("cut", 3), within=6)
    time.sleep(ANSWER)
    stage.require(not any(stage.event("called", rank, "wait") for rank in stage.but()), "a rank was given up")


@scene("Connect")
def plain_first_contact(stage):
    stage.answered([5], "get=3", strangers_to_each_other(stage, "get=3"))


@scene("Connect", how=["kill", "stop"])
def connect_is_interrupted(stage, how):
    strangers_to_each_other(stage, "connect=3")
    time.sleep(1)
    stage.answered([5], "connect=3", stage.harm(how, 3)[0], named=3)


@scene("Connect")
def connect_meets_its_deadline(stage):
    at = strangers_to_each_other(stage, "connect=3", startup_timeout=f"{DEADLINE}s")
    stage.returns([5], "connect=3", [PEER_FAILED, TIMED_OUT], at, DEADLINE, DEADLINE + ANSWER)


@scene("Halo quiet", how=["stop", "kill"])
def halo_quiet(stage, how):
    """It waits for a neighbour that is stopped, and not for one that has failed."""
    stage.open(f"{READY} halo hold halo_start halo_quiet halo_wait hold#2")
    stage.reach("hold")
    stage.harm("stop", 2)
    stage.cue()
    time.sleep(PAUSE - 0.2)
    if how == "kill":
        stage.answered([1], "halo_quiet", stage.harm("kill", 2)[0], named=2)
    else:
        stage.returns([1], "halo_quiet", OK, stage.mend("stop", 2), within=ANSWER)
        stage.returns(stage.but(), "halo_wait", OK)


@scene("Failed quiet", call=["quiet", "destroy"], size=[1, 80])
def puts_left_to_a_stopped_rank(stage, call, size):
    """They go on from copies. After a destroy, only the recovery can wait for them."""
    after = "quiet_rank=2 " * (call == "quiet") + "recover barrier#2 finalize"
    stage.open(f"{READY} wait recover barrier#2 finalize",
               {0: f"{READY} context get=2 get=4 hold send=4,0 send=2,{size} {call} {after}",
                2: f"{READY} hold recover read={size} barrier#2 finalize"}, restarts=1, failure_timeout="6s")
    stage.reach("hold", [0, 2])
    stage.cast(4, "init alloc recover barrier#2 finalize")
    stage.harm("stop", 2)
    stage.harm("stop", 4)
    stage.cue([0, 2])
    stage.reach(call, [0])
    stage.returns([0], call, PEER_FAILED, stage.harm("kill", 4)[0], within=GRACE + 2 * NEXT_CALL, named=4)
    time.sleep(0.5)
    woken = stage.mend("stop", 2)
    if call == "quiet":
        stage.returns([0], "quiet_rank=2", OK, woken, within=10)
    stage.returns([2], f"read={size}", OK, value=1)
    stage.ends(0)


@scene("Cut in set-up", call=["alloc", "group=6", "halo"])
def cut_in_set_up(stage, call):
    """Both sides are told. The side that has had every member's word may finish the call, and is told by its next."""
    victim = stage.draws.randrange(6)
    stage.open(f"init {call} barrier exit=1", {victim: f"init hold {call} barrier exit=1"})
    stage.reach(call, stage.but(victim))
    at, hit = stage.harm("cut", victim)
    stage.cue([victim])
    stage.answered(stage.but(*hit), call, at, named=hit)
    stage.returns(hit, call, [OK, PEER_FAILED])
    stage.answered(hit, "barrier", at)


@scene("Cut in set-up", host=[0, 2], end=["healed", "never"])
def cut_before_init(stage, host, end):
    """Until the ranks have joined, only the start-up deadline applies."""
    stage.open("hold init alloc barrier finalize", grace="2s", startup_timeout=f"{DEADLINE if end == 'never' else 60}s")
    stage.reach("hold")
    stage.harm("cut", 2 * host)
    at = stage.cue()
    if end == "never":
        stage.returns(stage.but(), "init", NOT_OK, at, within=DEADLINE + ANSWER)
    else:
        time.sleep(4)
        stage.mend("cut", 2 * host)
        stage.ends_well()
