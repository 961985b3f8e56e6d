"""What launchers make of cuts that their ranks' detector does not settle."""
import tempfile
import time
import unittest
from pathlib import Path

from cluster import Cluster
from harness import Network, enter_private_namespaces, test_program, until


class Cuts(unittest.TestCase):
    def stepping(self, **settings: str) -> Cluster:
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        job = self.enterContext(Cluster(network, folder, hosts=3, ranks=3, GRACE="0", **settings))
        job.program = [test_program("launch_member"), "steps", job.stop_file]
        job.start_all().await_matches("is stepping", 3)
        return job


class RejectingCut(Cuts):
    def test_it_is_waited_out_as_one_that_drops_packets_is(self) -> None:
        job = self.stepping()
        for machine in network:
            machine.add_firewall()
            machine.filter("tcp flags & rst == 0 reject with tcp reset", "ip protocol udp drop")
        time.sleep(10)
        for machine in network:
            machine.filter()
        job.stop_file.touch()
        job.await_exit(120)


class CutWithNoFailureTimeout(Cuts):
    def test_the_rank_that_is_cut_off_ends_with_its_hosts_lease(self) -> None:
        job = self.stepping(FAILURE_TIMEOUT="off", REJOIN_TIMEOUT="4s")
        network.isolate(network[2:3])
        until(lambda: not job.launchers[2].pids_of(2) or "incarnation 1" in job.output(), "the rank's end, or a restart")
        self.assertEqual(job.launchers[2].pids_of(2), [], job)


class ReturningSpare(Cuts):
    def test_it_finds_the_job_though_every_launcher_that_it_knew_has_gone(self) -> None:
        job = self.stepping()
        job.start_spare(3).wait_for("waits as a spare")
        network.isolate(network[3:])
        job.launchers[3].wait_for("is cut off")
        for machine in 2, 1, 0:
            job.launchers[machine].process.terminate()
            job.launchers[machine].wait()
            job.start_spare(machine).wait_for("is stepping")
        network.heal()
        job.launchers[1].process.terminate()
        until(lambda: "is stepping" in job.launchers[3].out, lambda: f"the spare to take a rank: {job}", 60)


class ReturnAtTheEnd(Cuts):
    def test_a_host_that_has_only_just_heard_that_it_was_lost_has_the_jobs_status(self) -> None:
        job = self.stepping()
        job.start_spare(3).wait_for("waits as a spare")
        network.isolate(network[:1])
        job.launchers[3].wait_for("is stepping")
        network.heal()
        job.launchers[0].wait_for("stands by as a spare")
        job.stop_file.touch()
        self.assertEqual([launcher.wait(30) for launcher in job.launchers.values()], [0] * 4, job)


if __name__ == "__main__":
    enter_private_namespaces()
    network = Network(4)
    unittest.main()
