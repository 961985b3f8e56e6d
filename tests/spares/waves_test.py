"""More hosts go than one checkpoint survives at once, and the job goes on by itself."""
import re
import subprocess
import tempfile
import unittest
from pathlib import Path

from cluster import Cluster
from harness import Network, enter_private_namespaces, program, test_program, until

network = None


class WaveTest(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))


class Waves(WaveTest):
    def test_the_checksum_is_calm_after_a_second_wave_that_comes_before_the_first_verdict(self) -> None:
        seismic = [program("halyard-seismic"), "--size", "40x24x40", "--steps", "2000", "--checkpoint-every", "50"]
        calm = subprocess.check_output([program("halyard"), "run", "-n", "2", "--", *seismic], text=True).splitlines()[-1]
        log = self.folder / "events"
        job = self.enterContext(Cluster(network, self.folder, hosts=6, ranks=6, options=["--event-log", log], program=seismic,
                                        FAILURE_TIMEOUT="6s", IMPAIR="delay=1ms"))
        job.start_all(spares=range(6, 10)).launchers[0].wait_for("step 200 of")
        job.power_off(1, 4)
        until(lambda: " rebuilt " in log.read_text(), lambda: f"the shards to be whole: {job}")
        self.assertNotIn(" verdict ", log.read_text())
        job.power_off(2, 5)
        self.assertEqual({launcher.wait() for launcher in job.launchers.values()}, {0}, job)
        self.assertEqual(job.launchers[0].out.splitlines()[-1], calm)
        self.assertNotIn("has been lost", job.everything_said())


class GoingBack(WaveTest):
    def test_a_job_whose_directory_has_an_interval_does_not_wait_for_hosts_that_are_lost(self) -> None:
        workload = [test_program("checkpoint_workload"), f"stop={self.folder}/stop", "every=100", "step_us=2000",
                    f"directory={self.folder}/saved", "directory_every=1000000"]
        job = self.enterContext(Cluster(network, self.folder, hosts=7, ranks=7, program=workload, STARTUP_TIMEOUT="900s"))
        job.start_all(spares=range(7, 10)).await_stepping()
        job.power_off(1, 3, 5)
        job.launchers[0].wait_for("going back to step 100, from the directory")
        job.await_stepping()
        self.assertEqual(len(re.findall(r"(?m)^\d restored 100 directory", job.everything_said())), 7, job)
        job.finish()


if __name__ == "__main__":
    enter_private_namespaces()
    network = Network(10)
    unittest.main()
