"""halyard_finalize, the recoveries that end badly, and ranks that leave without either."""
import time

from judge import ANSWER
from scenes.stage import EXITED, HARMS, MISMATCH, NOT_OK, NOT_STARTED, OK, PEER_FAILED, READY, TIMED_OUT, scene

DEADLINE = 5  # HALYARD_STARTUP_TIMEOUT, where a scene waits for it


@scene("Finalize")
def early_finalize(stage):
    """It completes its writes, stays reachable, and waits for longer than any failure would take."""
    stage.open(f"{READY} sleep=3.5 get=0 send=0,1 quiet finalize",
               {0: f"{READY} send=5,8 finalize barrier#after", 5: f"{READY} sleep=3.5 wait read=8 finalize"})
    stage.returns([0], "finalize", OK, stage.reach("finalize"), within=ANSWER)
    stage.returns([0], "barrier#after", NOT_STARTED)
    stage.returns(stage.but(0, 5), "quiet", OK)
    stage.returns([5], "read=8", OK, value=1)
    stage.ends(0)


@scene("Finalize", hosts=[1, 3])
def second_job(stage, hosts):
    again = "finalize init#2 alloc#2 get=0#2 barrier#2 send={}#2 wait#2 read=1 finalize#2"
    stage.open("", {rank: f"{READY} send=0,1 " + again.format(f"{(rank + 1) % 6},1") for rank in range(6)},
               hosts=hosts, each=6 // hosts)
    stage.returns(stage.but(), "get=0#2", OK, value=0)
    stage.returns(stage.but(), "read=1", OK, value=1)
    stage.ends_well()


@scene("Finalize", hosts=[1, 3], how=["kill", "stop"])
def second_job_after_a_recovery(stage, hosts, how):
    """The replacement is an ordinary rank of it, and its failure there is answered as any other's."""
    rest = "recover barrier#1 finalize init#2 alloc#2 barrier#2 wait#2 hold"
    stage.open(f"{READY} wait {rest}", hosts=hosts, each=6 // hosts, restarts=1, grace="4s")
    stage.reach("wait")
    stage.cast(3, f"init alloc {rest}")
    stage.harm("kill", 3)
    stage.returns(stage.but(), "barrier#2", OK)
    stage.answered(stage.but(3), "wait#2", stage.harm(how, 3)[0], named=3)
    stage.ends(NOT_OK, saying=r"rank 3\b")


def all_but_one_finalize(stage, **options):
    """Returns the one, and a rank of another host."""
    late, other = stage.draws.choice([(0, 3), (3, 0), (5, 2), (2, 5)])
    stage.open(f"{READY} finalize", {late: f"{READY} hold finalize"}, **options)
    stage.reach("finalize", stage.but(late))
    stage.reach("hold", [late])
    time.sleep(0.2)
    return late, other


@scene("Finalize", how=HARMS, whom=["late", "waiting"])
def failure_in_finalize(stage, how, whom):
    late, other = all_but_one_finalize(stage, grace="4s")
    at, hit = stage.harm(how, late if whom == "late" else other)
    stage.answered(stage.but(late, *hit), "finalize", at, named=hit)
    if how == "cut":
        stage.answered([rank for rank in hit if rank != late], "finalize", at)
    if whom == "waiting":
        stage.returns([late], "finalize", PEER_FAILED, stage.cue([late]), within=ANSWER)
    stage.ends(NOT_OK, hosts={0, 1, 2} - ({stage.host_of(hit[0])} if how == "cut" else set()))


@scene("Finalize", how=HARMS, whom=["late", "waiting"])
def replacement_in_finalize(stage, how, whom):
    late, other = all_but_one_finalize(stage, restarts=4)
    victim = late if whom == "late" else other
    for rank in stage.but():
        stage.cast(rank, "init alloc sleep=1 finalize#replacement")
    _, hit = stage.harm(how, victim)
    if how == "cut":
        time.sleep(3.5)
        stage.mend(how, victim)
    stage.reach("sleep=1", hit)
    if late not in hit:
        stage.cue([late])
    stage.returns(stage.but(*hit), "finalize", OK, stage.reach("finalize#replacement", hit), within=ANSWER)
    stage.returns(hit, "finalize#replacement", OK)
    stage.ends(0)


@scene("Finalize", call=["finalize", "recover"])
def replacement_that_never_joins(stage, call):
    stage.open(f"{READY} wait {call} hold", restarts=1, startup_timeout=f"{DEADLINE}s", grace="2s")
    stage.reach("wait")
    stage.cast(3, "hold")
    at, _ = stage.harm("kill", 3)
    stage.returns(stage.but(3), call, PEER_FAILED if call == "finalize" else TIMED_OUT, at, DEADLINE, DEADLINE + 1)
    stage.ends(NOT_OK)


@scene("Finalize")
def unharmed_group(stage):
    """With no restarts, a rank still waits for the members of a group that has lost nobody."""
    stage.open(f"{READY} wait finalize", {0: "init alloc group=3 barrier wait finalize",
                                          1: "init alloc group=3 barrier wait finalize",
                                          2: "init alloc group=3 barrier wait sleep=4 get=0 finalize"})
    stage.reach("wait")
    at, hit = stage.harm("kill", 5)
    stage.answered([3, 4], "finalize", at, named=hit)
    stage.returns([2], "get=0", OK)
    stage.returns([0, 1, 2], "finalize", PEER_FAILED, stage.reach("finalize", [2]), within=ANSWER)
    stage.ends(137)


@scene("Finalize", restarts=[0, 1], take=range(6))
def death_at_the_last_barrier(stage, restarts, take):
    """Either outcome is right, but the job must end: within the deadline, if ranks can be replaced."""
    victim = stage.draws.randrange(6)
    stage.open(f"{READY} hold barrier#2 finalize",
               {victim: f"{READY} hold barrier#2 die={stage.draws.uniform(0, 0.0002 * 2**take):.6f} finalize hold#2"},
               restarts=restarts, startup_timeout=f"{DEADLINE}s")
    stage.reach("hold")
    stage.cast(victim, "init alloc finalize")
    stage.faults["kill"] += 1
    at = stage.cue()
    stage.returns(stage.but(victim), "finalize", [OK, PEER_FAILED], at, within=ANSWER + restarts * DEADLINE)
    stage.ends(range(256) if restarts else 137, since=at, within=ANSWER + restarts * DEADLINE)


@scene("Finalize", how=["stop", "cut"], restarts=[0, 2], victim=[0, 1, 4])
def silence_at_the_last_barrier(stage, how, restarts, victim):
    """The victim has said that it is ready, so some ranks may get away, and leave the rest with nobody to ask."""
    late = stage.draws.choice([6, 7])
    stage.open(f"{READY} finalize", {late: f"{READY} hold finalize"}, hosts=8, each=1, restarts=restarts,
               startup_timeout=f"{DEADLINE}s", grace="2s")
    stage.reach("finalize", stage.but(late))
    stage.reach("hold", [late])
    for rank in stage.but():
        stage.cast(rank, "init alloc finalize")
    time.sleep(0.2)
    at, _ = stage.harm(how, victim)
    stage.cue([late])
    time.sleep(4)
    stage.mend(how, victim)
    stage.returns(stage.but(victim), "finalize", [OK, PEER_FAILED], at, within=ANSWER + (DEADLINE if restarts else 0))
    stage.ends(range(256))
    stage.returns([victim], "init", OK)  # if it was replaced, the job must have waited for that
    statuses = list(stage.job.statuses().values())
    stage.require(len(set(statuses)) == 1, f"the launchers exited with {statuses}")


@scene("Finalize")
def recovery_meets_finalize(stage):
    stage.open(f"{READY} recover finalize", {4: f"{READY} finalize"})
    stage.returns(stage.but(4), "recover", MISMATCH, within=ANSWER)
    stage.reach("finalize", kind="called")


@scene("Finalize")
def replacement_that_lacks_a_block(stage):
    """It can add what it left out, and all can try again. Its memory starts as zeros."""
    stage.open(f"{READY} send=3,0 quiet barrier#1 hold recover recover#2 barrier#2 finalize", restarts=1)
    stage.reach("hold")
    stage.cast(3, "init recover alloc recover#2 get=3 barrier#2 finalize")
    stage.harm("kill", 3)
    stage.cue(stage.but(3))
    stage.returns(stage.but(), "recover", MISMATCH)
    stage.returns(stage.but(), "recover#2", OK)
    stage.returns([3], "get=3", OK, value=0)
    stage.ends(0)


@scene("Early exit", hosts=[1, 3], call=["wait", "barrier#2", "alloc#2", "free", "group=6", "halo", "finalize"])
def early_exit(stage, hosts, call):
    """The status is 0, which to a launcher looks like the end of the rank's work."""
    victim = stage.draws.randrange(6)
    stage.open(f"{READY} {call} exit=3", {victim: f"{READY} hold exit=0"}, hosts=hosts, each=6 // hosts)
    stage.reach(call, stage.but(victim))
    stage.faults["early exit"] += 1
    stage.answered(stage.but(victim), call, stage.cue([victim]), named=victim, cause=EXITED)
    stage.ends(NOT_OK, saying=rf"rank {victim}\b")


@scene("Early exit", hosts=[1, 3], status=[0, 4], first=["exit", "init"])
def exit_before_init(stage, hosts, status, first):
    stage.open("hold init exit=3", {4: f"hold exit={status}"}, hosts=hosts, each=6 // hosts, grace="4s",
               startup_timeout=f"{DEADLINE}s")
    stage.reach("hold")
    stage.faults["early exit"] += 1
    for ranks in ([4], stage.but(4)) if first == "exit" else (stage.but(4), [4]):
        time.sleep(0.3)
        at = stage.cue(ranks)
    stage.returns(stage.but(4), "init", NOT_OK, at, within=ANSWER)
    stage.ends(status or NOT_OK, saying=r"rank 4\b")


@scene("Early exit")
def early_exit_is_replaced(stage):
    stage.open(f"{READY} wait recover barrier#2 finalize", {2: f"{READY} hold exit=0"}, restarts=1)
    stage.reach("wait", stage.but(2))
    stage.cast(2, "init alloc recover barrier#2 finalize")
    stage.faults["early exit"] += 1
    stage.answered(stage.but(2), "wait", stage.cue([2]), named=2)
    stage.returns(stage.but(), "finalize", OK)
    stage.ends(0)
