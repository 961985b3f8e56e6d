"""A real job whose disk fails every read, and then recovers."""
import contextlib
import signal
import tempfile
import unittest
from pathlib import Path

from disks import Disk
from harness import Network, enter_private_namespaces, send_signal
from site_job import Event, History, SiteJob, check_answers, client


class ReadErrors(unittest.TestCase):
    def setUp(self) -> None:
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.history = self.enterContext(contextlib.closing(History(folder)))
        self.disk = self.enterContext(contextlib.closing(Disk(folder, "disk")))
        self.job = self.enterContext(SiteJob(Network(1), folder, self.history, 1, 1, [0]))
        self.job.environment |= Disk.environment_for(folder)
        self.job.start_machine(0, 0, ["--restarts", 3, "--checkpoint-dir", self.disk.path],
                               client(salt=5, words=100_000, every=5, step_us=10_000, stop=folder / "stop"))

    def next_events(self, kind: str, count: int, since: int | None = None) -> list[Event]:
        since = self.history.note("waiting") if since is None else since
        self.history.wait(lambda: len(self.history.of(kind, since)) >= count, f"{count} times '{kind}'")
        return self.history.of(kind, since)[:count]

    def test_saves_stay_in_memory_meanwhile_and_are_restored_from_there(self) -> None:
        self.assertTrue(self.next_events("saved", 1)[0].in_directory)
        self.disk.fail_reads()
        saves = self.next_events("saved", 6)[3:]  # earlier ones may have been written already
        self.assertEqual([save.in_directory for save in saves], [False] * 3)
        self.assertIn("cannot read what it has written", self.job.everything_said())
        killed = self.history.note("kill")
        send_signal([int(self.history.of("started")[-1].text)], signal.SIGKILL)
        self.assertGreaterEqual(self.next_events("restored", 1, killed)[0].step, saves[-1].step)
        self.disk.mend()
        self.assertTrue(self.next_events("saved", 4)[-1].in_directory)
        self.assertEqual(self.history.of("unsaved") + self.history.of("error"), [])
        check_answers(self.history, 5, 1)


if __name__ == "__main__":
    enter_private_namespaces()
    unittest.main()
