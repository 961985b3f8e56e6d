"""halyard_finalize, restarts that come late or end badly, and ranks that leave without finalizing."""
import time

from judge import ANSWER
from scripted.case import EXITED, FAULTS, NOT_OK, NOT_STARTED, OK, PEER_FAILED, READY, Case, scripted_case

DEADLINE = 5  # HALYARD_STARTUP_TIMEOUT, where a scripted case waits for it


@scripted_case("Finalize")
def early_finalize(case):
    """It completes its writes, stays reachable, and waits for longer than any failure would take."""
    case.open(f"{READY} sleep=3.5 get=0 send=0,1 quiet finalize",
               {0: f"{READY} send=5,8 finalize barrier#after", 5: f"{READY} sleep=3.5 wait read=8 finalize"})
    case.returns([0], "finalize", OK, case.reach("finalize"), within=ANSWER)
    case.returns([0], "barrier#after", NOT_STARTED)
    case.returns(case.but(0, 5), "quiet", OK)
    case.returns([5], "read=8", OK, value=1)
    case.ends(0)


@scripted_case("Finalize", hosts=[1, 3])
def second_job(case, hosts):
    again = "finalize init#2 alloc#2 get=0#2 barrier#2 send={}#2 wait#2 read=1 finalize#2"
    case.open("", {rank: f"{READY} send=0,1 " + again.format(f"{(rank + 1) % 6},1") for rank in range(6)},
               hosts=hosts, each=6 // hosts)
    case.returns(case.but(), "get=0#2", OK, value=0)
    case.returns(case.but(), "read=1", OK, value=1)
    case.ends_well()


@scripted_case("Finalize", hosts=[1, 3])
def no_second_job_with_restarts(case, hosts):
    case.open(f"{READY} finalize init#2", hosts=hosts, each=6 // hosts, restarts=1)
    case.returns(case.but(), "init#2", NOT_OK, within=ANSWER)


def all_but_one_finalize(case, **options):
    """Returns the one, and a rank of another host."""
    late, other = case.draws.choice([(0, 3), (3, 0), (5, 2), (2, 5)])
    case.open(f"{READY} finalize", {late: f"{READY} hold finalize"}, **options)
    case.reach("finalize", case.but(late))
    case.reach("hold", [late])
    time.sleep(0.2)
    return late, other


@scripted_case("Finalize", how=FAULTS, whom=["late", "waiting"])
def failure_in_finalize(case, how, whom):
    late, other = all_but_one_finalize(case, grace="4s")
    at, hit = case.inject(how, late if whom == "late" else other)
    case.answered(case.but(late, *hit), "finalize", at, named=hit)
    if how == "cut":
        case.answered([rank for rank in hit if rank != late], "finalize", at)
    if whom == "waiting":
        case.returns([late], "finalize", PEER_FAILED, case.release([late]), within=ANSWER)
    case.ends(NOT_OK, hosts={0, 1, 2} - ({case.host_of(hit[0])} if how == "cut" else set()))


@scripted_case("Finalize", how=FAULTS, whom=["late", "waiting"])
def restart_in_finalize(case, how, whom):
    late, other = all_but_one_finalize(case, restarts=4)
    victim = late if whom == "late" else other
    old = case.job.tail.newest(joined=False)
    case.set_scripts("brittle init alloc sleep=1 finalize#again")
    at, hit = case.inject(how, victim)
    if how == "cut":
        time.sleep(3.5)
        case.heal(how, victim)
    case.returns(case.but(), "finalize#again", OK, case.reach("finalize#again"), within=ANSWER)
    for rank in case.but(late, *hit):
        call = old[rank].all("called")[-1]
        case.require((call["word"], call["status"]) == ("finalize", PEER_FAILED) and call["at"] <= at + ANSWER, f"rank {rank} had {call}")
    case.ends(0)


@scripted_case("Finalize", call=["init#2", "rejoin"])
def rank_that_never_joins_again(case, call):
    case.open("init_to_rejoin alloc barrier wait rejoin exit=1" if call == "rejoin" else f"{READY} wait exit=1",
              restarts=1, startup_timeout=f"{DEADLINE}s", grace="2s")
    case.reach("wait")
    case.set_scripts("init#2 sleep=1 exit=1")
    case.set_script(3, "hold")
    at, _ = case.inject("kill", 3)
    case.returns(case.but(3), call, NOT_OK, at, DEADLINE, DEADLINE + 1)
    case.ends(NOT_OK)


@scripted_case("Finalize")
def unharmed_group(case):
    """With no restarts, a rank still waits for the members of a group that has lost nobody."""
    case.open(f"{READY} wait finalize", {0: "init alloc group=3 barrier wait finalize",
                                          1: "init alloc group=3 barrier wait finalize",
                                          2: "init alloc group=3 barrier wait sleep=4 get=0 finalize"})
    case.reach("wait")
    at, hit = case.inject("kill", 5)
    case.answered([3, 4], "finalize", at, named=hit)
    case.returns([2], "get=0", OK)
    case.returns([0, 1, 2], "finalize", PEER_FAILED, case.reach("finalize", [2]), within=ANSWER)
    case.ends(137)


@scripted_case("Finalize", restarts=[0, 1], take=range(6))
def death_at_the_last_barrier(case, restarts, take):
    """Either outcome is right, but the job must end: within the deadline, if ranks can be replaced."""
    victim = case.draws.randrange(6)
    case.open(f"{READY} hold barrier#2 finalize",
               {victim: f"{READY} hold barrier#2 die={case.draws.uniform(0, 0.0002 * 2**take):.6f} finalize hold#2"},
               restarts=restarts, startup_timeout=f"{DEADLINE}s")
    case.reach("hold")
    case.set_scripts("init alloc finalize")
    case.faults["kill"] += 1
    at = case.release()
    case.returns(case.but(victim), "finalize", [OK, PEER_FAILED], at, within=ANSWER + restarts * DEADLINE)
    case.ends(range(256) if restarts else 137, since=at, within=ANSWER + restarts * DEADLINE)


@scripted_case("Finalize", how=["stop", "cut"], restarts=[0, 2], victim=[0, 1, 4])
def silence_at_the_last_barrier(case, how, restarts, victim):
    """The victim has said that it is ready, so some ranks may get away, and leave the rest with nobody to ask."""
    late = case.draws.choice([6, 7])
    case.open(f"{READY} finalize", {late: f"{READY} hold finalize"}, hosts=8, each=1, restarts=restarts,
               startup_timeout=f"{DEADLINE}s", grace="2s")
    case.reach("finalize", case.but(late))
    case.reach("hold", [late])
    case.set_scripts("brittle init alloc finalize")
    time.sleep(0.2)
    at, _ = case.inject(how, victim)
    case.release([late])
    time.sleep(4)
    case.heal(how, victim)
    case.returns(case.but(victim), "finalize", [OK, PEER_FAILED], at, within=ANSWER + (DEADLINE if restarts else 0))
    case.ends(range(256))
    case.returns([victim], "init", OK)  # if it was replaced, the job must have waited for that
    statuses = case.job.statuses()
    if how == "cut" and statuses[victim] == 1:  # that of a launcher which cannot learn the ending from a majority
        del statuses[victim]
    case.require(len(set(statuses.values())) == 1, f"the launchers exited with {statuses}")


@scripted_case("Rejoin", hosts=[1, 3])
def rejoined_rank_lives_on(case: Case, hosts: int) -> None:
    """The time for which its launcher would have waited passes."""
    after = f"alloc#2 sleep={DEADLINE + 1} barrier#2 finalize"
    case.open(f"init_to_rejoin alloc barrier wait sleep=0.3 rejoin {after}", hosts=hosts, each=6 // hosts, restarts=1,
              startup_timeout=f"{DEADLINE}s")
    case.reach("wait")
    case.set_scripts(f"init {after}")
    case.inject("kill", 3)
    case.ends(0)


@scripted_case("Rejoin", hosts=[1, 3])
def heap_is_blank_after_a_rejoin(case, hosts):
    after = "alloc#2 get=2 barrier#2 finalize"
    case.open(f"init_to_rejoin alloc barrier send=2,0 quiet barrier#1 hold barrier#broken rejoin {after}", hosts=hosts,
              each=6 // hosts, restarts=1)
    case.reach("hold")
    pids = case.job.pids(case.but(3))
    case.set_script(3, f"init {after}")
    case.inject("kill", 3)
    case.release(case.but(3))
    case.returns(case.but(), "get=2", OK, value=0)
    case.require(case.job.pids(case.but(3)) == pids, "a process that would rejoin was ended")
    case.ends(0)


@scripted_case("Early exit", hosts=[1, 3], call=["wait", "barrier#2", "alloc#2", "free", "group=6", "halo", "finalize"])
def early_exit(case, hosts, call):
    """The status is 0, which to a launcher looks like the end of the rank's work."""
    victim = case.draws.randrange(6)
    case.open(f"{READY} {call} exit=3", {victim: f"{READY} hold exit=0"}, hosts=hosts, each=6 // hosts)
    case.reach(call, case.but(victim))
    case.faults["early exit"] += 1
    case.answered(case.but(victim), call, case.release([victim]), named=victim, cause=EXITED)
    case.ends(NOT_OK, saying=rf"rank {victim}\b")


@scripted_case("Early exit", hosts=[1, 3], status=[0, 4], first=["exit", "init"])
def exit_before_init(case, hosts, status, first):
    case.open("hold init exit=3", {4: f"hold exit={status}"}, hosts=hosts, each=6 // hosts, grace="4s",
               startup_timeout=f"{DEADLINE}s")
    case.reach("hold")
    case.faults["early exit"] += 1
    for ranks in ([4], case.but(4)) if first == "exit" else (case.but(4), [4]):
        time.sleep(0.3)
        at = case.release(ranks)
    case.returns(case.but(4), "init", NOT_OK, at, within=ANSWER)
    case.ends(status or NOT_OK, saying=r"rank 4\b")


@scripted_case("Early exit")
def early_exit_restarts_the_job(case):
    case.open("init_to_rejoin alloc barrier wait rejoin alloc#2 barrier#2 finalize", {2: f"{READY} hold exit=0"}, restarts=1)
    case.reach("wait", case.but(2))
    case.set_script(2, "init alloc barrier#2 finalize")
    case.faults["early exit"] += 1
    case.answered(case.but(2), "wait", case.release([2]), named=2)
    case.returns(case.but(), "finalize", OK)
    case.ends(0)
