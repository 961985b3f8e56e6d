"""Moves that `halyard run --balance` begins, with faults and in other languages.

They need the launchers to measure well, which an overloaded machine prevents, so they are run by hand. See campaign.py
for what they need, and set PYTHON too. EachFaultAtEachMoment takes a quarter of an hour.
"""
import os
import re
import signal
import unittest

from harness import Network, enter_private_namespaces, test_program, until
from resizing import Climb, ResizeTest

FAULTS = "kill", "cut", "loss", "loss-of-coordinator"
MOMENTS = "asked", "init", "restore", "steps", "trial"


class Faults(ResizeTest):
    """The blocks that balancing chooses turn out slower, so the job goes back. A fault comes in each of those two moves."""

    def logs(self, job: Climb) -> dict[int, str]:
        return {machine: (job.folder / f"events{machine}").read_text() for machine in job.launchers}

    def strike(self, job: Climb, fault: str) -> None:
        coordinator = max((float(time), machine) for machine, log in self.logs(job).items()
                          for time in re.findall(r"(?m)^(\S+) balancing --", log))[1]
        other = max(machine for machine in job.launchers if machine not in self.struck | {coordinator} and machine < 4)
        self.struck.add(coordinator if fault == "loss-of-coordinator" else other)
        if fault == "kill":
            os.kill(until(lambda: [pid for rank in range(4) for pid in job.launchers[other].pids_of(rank)], job.__str__)[0], signal.SIGKILL)
        elif fault == "cut":
            joined = job.everything_said().count("joining the running job")
            self.network[other].plug(False)
            until(lambda: job.everything_said().count("joining the running job") > joined, job.__str__, 60)
            self.network[other].plug(True)
            job.launchers[other].wait_for("stands by as a spare")
        else:
            job.power_off(coordinator if fault == "loss-of-coordinator" else other)

    def lengths(self, job: Climb) -> list[int]:
        """Of rank 0's block at each start, in the order of the steps."""
        found = re.findall(r"(?m)^0 restored (\d+) of 4 with (\d+)x", job.everything_said())
        return [int(length) for _, length in sorted(found, key=lambda each: int(each[0]))]

    def move(self, job: Climb, goes_back: bool, fault: str, moment: str) -> None:
        def count(words: str) -> int:
            return job.everything_said().count(words)

        def has_moved() -> bool:
            lengths = self.lengths(job)
            return set(lengths) != {18} and (lengths[-1] == 18) == goes_back

        hold, held = job.folder / f"hold-{moment}", count("held at")
        hold.touch()
        if moment == "asked":
            words = r"balancing --shares [\d,]+\n" if goes_back else "balancing --"
            until(lambda: re.search(words, "".join(self.logs(job).values())), job.__str__, 120, interval=0.002)
        else:
            until(has_moved if moment == "trial" else lambda: count("held at") >= held + 4, job.__str__, 120, interval=0.05)
        self.strike(job, fault)
        hold.unlink()
        until(has_moved, job.__str__, 120, interval=0.05)
        job.await_steps(4)

    def go_there_and_back(self, there: tuple[str, str], back: tuple[str, str]) -> None:
        self.repair_network()
        with self.climb("dear=1", "every=1000000", hosts=0) as job:
            job.hosts, job.ranks, options = 4, 4, job.options
            self.struck = set[int]()
            for machine in range(6):
                job.options = [*options, "--balance", "--event-log", job.folder / f"events{machine}"]
                job.start_host(machine) if machine < 4 else job.start_spare(machine)
            job.await_spares().await_steps(4)
            self.move(job, False, *there)
            self.move(job, True, *back)
            job.end(4)


class BalancedWithFaults(Faults):
    def test_a_move_that_has_lost_is_undone_though_its_coordinator_is_gone(self) -> None:
        self.go_there_and_back(("loss-of-coordinator", "restore"), ("kill", "steps"))


class EachFaultAtEachMoment(Faults):
    def test_the_job_goes_there_and_back(self) -> None:
        for fault in os.environ.get("FAULTS", " ".join(FAULTS)).split():
            for moment in os.environ.get("MOMENTS", " ".join(MOMENTS)).split():
                with self.subTest(f"{fault} at {moment}"):
                    self.go_there_and_back((fault, moment), (fault, moment))


class Languages(ResizeTest):
    def check(self, *command: str) -> None:
        job = self.climb(hosts=0, options=["--balance"])
        job.hosts, job.ranks, job.program = 4, 4, [*command, job.stop_file, "dear"]
        job.start_all()
        until(lambda: "the move changed the job's pace by +" in job.everything_said(), job.__str__, 120, interval=0.1)
        job.end(4)
        self.assert_no_step_repeated(job)


class BalancedPython(Languages):
    def test_dear_ends_get_short_blocks(self) -> None:
        self.check("env", f"PYTHONPATH={os.environ['BINARIES']}/../python", os.environ["PYTHON"], "-B",
                   os.path.join(os.path.dirname(__file__), "climb.py"))


class BalancedFortran(Languages):
    def test_dear_ends_get_short_blocks(self) -> None:
        self.check(test_program("resize_climb_fortran"))


if __name__ == "__main__":
    enter_private_namespaces()
    ResizeTest.network = Network(6)
    unittest.main()
