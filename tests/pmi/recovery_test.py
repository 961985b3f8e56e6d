"""MPI programs that add only the checkpoint loop survive failures. Each host is a network namespace."""
import os
import re
import signal
import socket
import sys
import tempfile
import time
import unittest
from pathlib import Path
from unittest import mock

import harness
from harness import HANG_SECONDS, Job, Network, enter_private_namespaces

HOSTS, RANKS = 3, 5
OWN_PORTS = "20000-20100"
MPI_PORTS = f"tcp sport != {OWN_PORTS} tcp dport != {OWN_PORTS}"
RING = Path(__file__).with_name("ring.py")
SETTINGS = {"OMPI_MCA_pml": "ob1", "OMPI_MCA_btl": "self,vader,tcp", "OMPI_MCA_mpi_yield_when_idle": "1", "UCX_TLS": "tcp,self",
            "PYTHONPATH": str(Path(os.environ["BINARIES"]).parent / "python")}


def right_total() -> int:
    values = list(range(1, RANKS + 1))
    for step in range(100):
        values = [(31 * mine + values[rank - 1] ** 2 + step) % 1_000_003 for rank, mine in enumerate(values)]
    return sum(values)


class Case(unittest.TestCase):
    PROGRAM: list[str | Path]

    def start(self, *arguments: str, options: tuple[object, ...] = ("--restarts", 5)) -> Job:
        self.go_on = Path(self.enterContext(tempfile.TemporaryDirectory())) / "go-on"
        self.network = Network(HOSTS)
        job = self.enterContext(Job(HOSTS, RANKS, self.network, environment=SETTINGS | {"TMPDIR": str(self.go_on.parent)}))
        for host in range(HOSTS):
            job.launch(host, "run", *options, program=[*self.PROGRAM, self.go_on, *arguments])
        job.await_matches("half way", 1)
        return job

    def finish(self, job: Job) -> int:
        """Checks the result, and returns the step from which it was computed."""
        job.await_exit(HANG_SECONDS)
        [(total, first_step)] = re.findall(r"total (\d+) from step (\d+)", job.output())
        self.assertEqual(int(total), right_total(), job)
        return int(first_step)


class Recovery(Case):
    def test_a_calm_run(self) -> None:
        job = self.start()
        self.go_on.touch()
        self.assertEqual(self.finish(job), 0, job)

    def test_a_killed_rank(self) -> None:
        job = self.start()
        job.kill(RANKS - 1)
        self.assertIn(self.finish(job), range(10, 51), job)

    def test_a_host_that_falls_silent(self) -> None:
        """The others are in MPI, which is told nothing. Its ranks then run as their guests."""
        job = self.start()
        job.machines[1].plug(False)
        job.launchers.pop(1).close()
        self.assertIn(self.finish(job), range(10, 51), job)

    def test_a_host_whose_connections_are_reset(self) -> None:
        job = self.start()
        lost = job.launchers.pop(HOSTS - 1)
        lost.signal_all(signal.SIGSTOP)
        lost.close()
        self.assertIn(self.finish(job), range(10, 51), job)


class FortranOpenMpi(Recovery):
    PROGRAM = [harness.test_program("pmi_ring_openmpi")]


class FortranMpich(Recovery):
    """Over shared memory: over UCX's TCP, MPICH 4.0 hangs in MPI_Finalize, under its own mpiexec too."""
    PROGRAM = ["env", "UCX_TLS=sm,self", harness.test_program("pmi_ring_mpich")]


class Mpi4py(Recovery):
    """With whichever MPI the mpi4py of $PYTHON was built for. Debian's is for Open MPI."""
    PROGRAM = [os.environ.get("PYTHON", sys.executable), "-B", RING]

    def test_a_lasting_cut_between_partners_that_have_been_named(self) -> None:
        """A relay would get round it, but carries nothing of MPI's, which would wait for ever."""
        job = self.start("connect")
        first, second = [job.machines[1]], [job.machines[2]]
        self.network.drop(Network.between(first, second), Network.between(second, first))
        self.assertIn(self.finish(job), range(10, 51), job)


class Cuts(Case):
    """Only MPI's traffic needs to cross them."""
    PROGRAM = Mpi4py.PROGRAM

    def cut(self, job: Job, match: str = "meta l4proto tcp") -> None:
        first, second = [job.machines[1]], [job.machines[2]]
        self.network.drop(f"{Network.between(first, second)} {match}", f"{Network.between(second, first)} {match}")

    def assert_gets_past(self, job: Job) -> None:
        self.go_on.touch()
        self.assertIn(self.finish(job), range(10, 51), job)

    def test_one_of_all_packets_after_halyard_has_started_before_mpi(self) -> None:
        job = self.start("late")
        self.cut(job, "")
        self.assert_gets_past(job)

    def test_one_of_tcp(self) -> None:
        job = self.start()
        self.cut(job)
        self.assert_gets_past(job)

    def test_one_at_the_sender(self) -> None:
        job = self.start()
        job.machines[1].add_firewall()
        job.machines[1].filter(outgoing=f"ip daddr {job.machines[2].address} meta l4proto tcp drop")
        self.assert_gets_past(job)

    def test_another_programs_call_that_goes_unanswered_restarts_nothing(self) -> None:
        job = self.start("together")
        self.cut(job)
        with job.machines[1].inside(), socket.socket() as call:
            call.settimeout(8)
            self.assertRaises(TimeoutError, call.connect, (job.machines[2].address, 9))
        self.network.heal()
        self.go_on.touch()
        self.assertEqual(self.finish(job), 0, job)


class RejectedCalls(Case):
    """They leave no socket that waits."""
    PROGRAM = Mpi4py.PROGRAM

    def gets_past(self, rule: str, seconds: int = 60) -> None:
        job = self.start()
        for one, other in (1, 2), (2, 1):
            job.machines[one].add_firewall()
            job.machines[one].filter(incoming=rule.format(job.machines[other].address))
        self.go_on.touch()
        harness.until(lambda: "total" in job.output(), lambda: f"the end of a job whose calls are rejected: {job}", seconds)
        self.assertIn(self.finish(job), range(10, 51), job)

    def test_by_a_reset(self) -> None:
        self.gets_past("ip saddr {} tcp flags & rst == 0 reject with tcp reset", 25)

    def test_by_icmp(self) -> None:
        self.gets_past("ip saddr {} meta l4proto tcp reject with icmp type admin-prohibited")


class Resets(Case):
    PROGRAM = Mpi4py.PROGRAM

    def reset(self, ports: str) -> Job:
        """Host 2 answers one such packet of data from host 1 with a reset."""
        self.enterContext(mock.patch.dict(SETTINGS, HALYARD_PORTS=OWN_PORTS))
        job = self.start("late", "connect")
        time.sleep(3)  # for the launchers to see the connections
        job.machines[2].add_firewall()
        job.machines[2].filter(incoming=f"ip saddr {job.machines[1].address} {ports} tcp flags & psh != 0 "
                                        "limit rate 1/day burst 1 packets reject with tcp reset")
        self.go_on.touch()
        harness.until(lambda: "total" in job.output(), "the end of a job with a connection that was reset", 60)
        return job

    def test_one_of_mpis_restarts_the_job(self) -> None:
        self.assertIn(self.finish(self.reset(MPI_PORTS)), range(10, 51))

    def test_so_does_one_in_a_scripts_second_program(self) -> None:
        self.PROGRAM = ["sh", "-c", '"$1" -c "from mpi4py import MPI" && "$@"', "sh", *Mpi4py.PROGRAM]
        self.assertIn(self.finish(self.reset(MPI_PORTS)), range(10, 51))

    def test_one_of_the_librarys_restarts_nothing(self) -> None:
        self.assertEqual(self.finish(self.reset(f"tcp dport {OWN_PORTS}")), 0)


class AfterFinalize(Case):
    """The rank is a script, which goes on for longer than it takes to name a cut."""

    def make_failing_calls(self, job: Job) -> None:
        for _ in range(30):  # the kernel counts these as it does resets
            with job.machines[0].inside(), socket.socket() as call:
                call.connect_ex((job.machines[2].address, 9))
            time.sleep(0.1)

    def test_closed_connections_are_not_held_against_the_next_program(self) -> None:
        then = "from mpi4py import MPI; import time; time.sleep(6)"
        self.PROGRAM = ["sh", "-c", f'"$@" && "$1" -c "{then}"', "sh", *Mpi4py.PROGRAM]
        job = self.start()
        time.sleep(2)
        self.go_on.touch()
        self.make_failing_calls(job)
        job.await_exit(HANG_SECONDS)
        self.assertNotIn("restarting", str(job))

    def test_a_finished_host_may_leave(self) -> None:
        self.leave_during("sleep 12")

    def test_so_it_may_while_a_rank_keeps_its_session_as_mpich_5_does(self) -> None:
        ask = "echo cmd={} >&$PMI_FD; read answer <&$PMI_FD"
        self.leave_during(f"{ask.format('init pmi_version=1')}; sleep 12; {ask.format('finalize')}")

    def leave_during(self, last_work: str) -> None:
        self.PROGRAM = ["bash", "-c", f'"$@" && echo ended && if [ $HALYARD_RANK = 0 ]; then {last_work}; fi', "sh", *Mpi4py.PROGRAM]
        job = self.start(options=("--restarts", 5, "--notice", "3s"))
        self.go_on.touch()
        job.await_matches("ended", RANKS)
        time.sleep(2)
        leaver = job.launchers.pop(2)  # its own status is that of the signal
        self.addCleanup(leaver.close)
        leaver.process.terminate()
        self.make_failing_calls(job)
        job.await_exit(HANG_SECONDS)
        self.assertNotIn("does not pass", str(job))


class EarlyDrop(Case):
    ANSWER = "drop"
    LENGTH = "> 80"  # Open MPI's greeting has 76 bytes

    def test_a_connections_first_message(self) -> None:
        folder = self.enterContext(tempfile.TemporaryDirectory())
        job = self.enterContext(Job(HOSTS, RANKS, Network(HOSTS), environment=SETTINGS | {"TMPDIR": folder, "HALYARD_PORTS": OWN_PORTS}))
        job.machines[2].add_firewall()
        job.machines[2].filter(incoming=f"ip saddr {job.machines[1].address} {MPI_PORTS} meta length {self.LENGTH} "
                                        f"limit rate 1/day burst 1 packets {self.ANSWER}")
        job.launch_all("run", "--restarts", 5, program=[*Mpi4py.PROGRAM, folder])
        harness.until(lambda: "total" in job.output(), "the end of a job that has lost a first message", 30)
        self.finish(job)


class EarlyReset(EarlyDrop):
    ANSWER = "reject with tcp reset"


class ResetOfAGreeting(EarlyReset):
    LENGTH = "76"


class TasksAtACut(Case):
    PROGRAM = Mpi4py.PROGRAM

    def test_a_later_one_that_must_span_it_does_not_wait_for_the_startup_timeout(self) -> None:
        job = self.start(options=("--tasks", 2, "--ranks-per-task", RANKS, "--restarts", 1))
        first, second = [job.machines[1]], [job.machines[2]]
        self.network.drop(Network.between(first, second), Network.between(second, first))
        self.go_on.touch()
        harness.until(lambda: re.search("task 1: .*restarting", str(job)), "the second task's restart", 150)
        self.assertRegex(str(job), "task 1: .*not pass.*restarting")
        self.network.heal()


class Abort(Case):
    PROGRAM = Mpi4py.PROGRAM

    def test_one_that_follows_a_lost_host_restarts_the_job(self) -> None:
        """Open MPI 5 aborts in this way when a peer's connection is reset."""
        job = self.start("abort")
        job.machines[1].plug(False)
        self.go_on.touch()
        job.launchers.pop(1).close()
        self.assertIn(self.finish(job), range(10, 51), job)


class MpichAborts(unittest.TestCase):
    """A script speaks for MPICH 4.0, which over TCP would hang in MPI_Finalize."""

    def statuses_after(self, code: int) -> set[int]:
        once = Path(self.enterContext(tempfile.TemporaryDirectory())) / "once"
        script = f"""ask() {{ echo cmd=$1 >&$PMI_FD; read answer <&$PMI_FD; }}
                     ask 'init pmi_version=1'; ask barrier_in
                     [ $PMI_RANK = 1 ] && mkdir {once} && ask 'abort exitcode={code}'
                     ask barrier_in; ask finalize"""
        with Job(HOSTS, HOSTS, Network(HOSTS)) as job:
            for host in range(HOSTS):
                job.launch(host, "run", "--restarts", 5, program=["bash", "-c", script])
            statuses = {each.wait(HANG_SECONDS) for each in job.launchers.values()}
            self.assertTrue(once.exists(), job)
            return statuses

    def test_one_for_a_connection_that_was_reset_restarts_the_job(self) -> None:
        self.assertEqual(self.statuses_after(807030287), {0})

    def test_so_does_one_of_the_ch3_device(self) -> None:
        self.assertEqual(self.statuses_after(807030287 - 15 + 101), {0})

    def test_one_for_a_truncated_message_ends_it(self) -> None:
        self.assertEqual(self.statuses_after(807030286), {14})

    def test_so_does_a_programs_own_code_with_the_same_low_bits(self) -> None:
        self.assertEqual(self.statuses_after(9999), {15})


if __name__ == "__main__":
    enter_private_namespaces()
    unittest.main()
