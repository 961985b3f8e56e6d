"""The ring client under packaging/slurm/job.sbatch and a real Slurm, whose four nodes are daemons on this machine.

usage: BINARIES=build/bin tests/audit/under_slurm.py FOLDER SEED

One batch job meets each fault in turn. It must complete, with the right results, and lose no saved step."""
import os
import pathlib
import random
import sys
import time
from signal import SIGKILL, SIGSTOP

import records
from campaign import sum_up
from harness import enter_private_namespaces, send_signal, test_program, until
from ring.cluster import Shape
from ring.judge import Judge

sys.path.append(str(pathlib.Path(__file__).resolve().parents[1] / "schedulers"))
from slurm_test import NODES, Slurm, run, slurm_processes  # noqa: E402

SHAPE = Shape(3, 6, 1, {"input": 1, "directory": 1, "interval": 8, "pace_us": 10000}, shared=True)
PLACED = 'AUDIT_MACHINE=$SLURM_NODEID AUDIT_JOB=${SLURM_RESTART_COUNT:-0} exec "$@"'


class BatchJob(Slurm):
    def __init__(self, folder, draws):
        super().__init__()
        self.folder, self.draws, self.tail = folder, draws, records.Tail(folder)

    def note(self, kind, fails="none", **more):
        records.note_fault(self.folder, {"kind": kind, "fails": fails, "machines": [], "ranks": [], "at": time.time(),
                                         "until": time.time()} | more)

    def settle(self):
        since = time.time()
        until(lambda: sum(sum(save["at"] > since for save in each.all("saved")) > 2 for each in self.tail.newest().values())
              == SHAPE.ranks, lambda: f"the ranks to work again:\n{self.log()[-3000:]}", interval=0.1)
        self.note("settled")

    def crash(self):
        rank = self.draws.randrange(SHAPE.ranks)
        self.note("kill", "all", ranks=[rank])
        send_signal([self.tail.newest()[rank].pid], SIGKILL)

    def time_limit(self):
        self.note("time limit", "job")
        run("scancel", "--batch", "--signal=USR1", self.job)
        self.start_requeued_job()

    def abort(self):
        self.note("every launcher is killed", "job")
        run("scancel", "--signal=KILL", f"{self.job}.{run('squeue', '-hs', '-o', '%i', '-j', self.job).split()[0].split('.')[1]}")
        self.start_requeued_job()

    def lose_a_node(self):
        """Not the first, which runs the batch script."""
        number = self.draws.choice([1, 2])
        victims = slurm_processes(NODES[number])
        self.note("lost host", "all", machines=[number], ranks=[2 * number, 2 * number + 1])
        for blow in SIGSTOP, SIGKILL:
            send_signal(victims, blow)
        run("scontrol", "update", f"NodeName={NODES[number]}", "State=DOWN", "Reason=audit")

    def live(self):
        self.submit("sh", "-c", PLACED, "sh", test_program("audit_ring_client"), self.folder,
                    *(f"{name}={value}" for name, value in SHAPE.arguments.items()))
        for fault in *self.draws.sample([self.crash, self.crash, self.time_limit, self.abort], 4), self.lose_a_node, self.crash:
            self.settle()
            fault()
        self.settle()
        (self.folder / "stop").touch()
        self.await_state("COMPLETED")


def main():
    folder = pathlib.Path(sys.argv[1]).resolve()
    os.environ["BINARIES"] = os.path.abspath(os.environ["BINARIES"])
    enter_private_namespaces()
    folder.mkdir(parents=True)
    job = BatchJob(folder, random.Random(sys.argv[2]))
    job.setUpClass()
    job.setUp()
    job.live()
    judge = Judge(SHAPE, *records.load([folder]))
    judge.checks = lambda: (judge.data, judge.states, judge.one_side, judge.blame, judge.saved)
    judge.require(len({process.rank for process, _ in judge.each("result")}) == SHAPE.ranks, "False success", job.log())
    verdict = judge.verdict()
    print(*verdict["violations"], sep="\n")
    return sum_up([(not verdict["violations"], [verdict])])


if __name__ == "__main__":
    sys.exit(main())
