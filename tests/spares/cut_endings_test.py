"""An ending does not cross a cut. The tests that have one are expected to fail: see journal/bugs/endings-behind-a-cut.md."""
import tempfile
import unittest
from pathlib import Path

from cluster import Cluster
from harness import Network, enter_private_namespaces, test_program


class Endings(unittest.TestCase):
    def statuses(self, mode: str, is_cut: bool) -> list[int]:
        network, folder = Network(3), Path(self.enterContext(tempfile.TemporaryDirectory()))
        job = self.enterContext(Cluster(network, folder, hosts=3, ranks=3, **{"REJOIN_TIMEOUT": "5s"} if is_cut else {}))
        job.program = [test_program("launch_finisher" if mode == "quit" else "launch_member"), mode, job.stop_file]
        job.start_all().await_matches("is stepping", 3)
        if is_cut:
            network.isolate([network[2]])
        job.stop_file.touch()
        return [job.launchers[host].wait() for host in range(3)]


class LateAbort(Endings):
    def test_it_ends_the_job(self) -> None:
        self.assertEqual(self.statuses("quit", True)[:2], [7, 7], "the ending was not shared")


class CutOffAtTheEnd(Endings):
    def test_that_launcher_has_the_jobs_status(self) -> None:
        self.assertEqual(self.statuses("steps", True), [0] * 3, "the ending was not shared")


class AbortWithNoCut(Endings):
    def test_it_ends_the_job(self) -> None:
        self.assertEqual(self.statuses("quit", False), [7] * 3)


class EndWithNoCut(Endings):
    def test_every_launcher_has_the_jobs_status(self) -> None:
        self.assertEqual(self.statuses("steps", False), [0] * 3)


if __name__ == "__main__":
    enter_private_namespaces()
    unittest.main()
