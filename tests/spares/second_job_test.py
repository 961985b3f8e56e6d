"""A job has moved to spares, and its first hosts are started again, perhaps behind a cut from those."""
import contextlib
import os
import re
import signal
import subprocess
import tempfile
import time
import unittest
from pathlib import Path

from cluster import Cluster
from harness import Network, enter_private_namespaces, test_program, until

network = None
NOTES = Path(f"/var/tmp/halyard-{os.geteuid()}")
HOLDS_BACK = "may still run there"
SEES_BEACON = "still runs in this directory"


class MovedJob(unittest.TestCase):
    def setUp(self):
        NOTES.mkdir(mode=0o700, exist_ok=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "mode=700", "none", NOTES], check=True)
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.enterContext(contextlib.chdir(folder))
        job = self.job = self.enterContext(Cluster(network, folder, hosts=3, ranks=3, GRACE="0"))
        job.program = self.program()
        job.start_all(spares=[3, 4, 5])
        self.spares = [job.launchers[machine] for machine in (3, 4, 5)]
        for spare in self.spares:
            spare.wait_for("waits as a spare")
        job.await_matches("is stepping", 3)
        for host in range(3):
            self.remove_host(host)
            until(lambda: sum("is stepping" in spare.out for spare in self.spares) > host, lambda: f"a spare to step: {job}")
        self.addCleanup(network.heal)

    def program(self) -> list[object]:
        return [test_program("launch_member"), "steps", self.job.stop_file]

    def remove_host(self, host):
        self.assertEqual(self.job.drain(host).returncode, 0, self.job)
        self.assertEqual(self.job.launchers[host].wait(), 0, self.job)

    def cut(self):
        network.isolate([network[machine] for machine in range(3)])

    def start_again(self, until_one_says, **settings):
        self.job.environment |= {f"HALYARD_{name}": value for name, value in settings.items()}
        self.returned = [self.job.start_host(machine) for machine in range(3)]
        until(lambda: any(until_one_says in each.out or "is stepping" in each.out or each.exited for each in self.returned),
              lambda: f"a start: {self.job}")

    def start_with_empty_disks_behind_a_cut(self):
        """They do not share the job's working directory either."""
        for note in NOTES.iterdir():
            note.unlink()
        os.chdir(tempfile.mkdtemp(dir=self.job.folder))
        self.cut()
        self.start_again("is stepping")

    def finishes(self, launchers):
        self.job.stop_file.touch()
        self.assertEqual([launcher.wait() for launcher in launchers], [0] * len(launchers), self.job)

    def stand_by_once_the_cut_heals(self):
        self.assertFalse(any("is stepping" in each.out or each.exited for each in self.returned), self.job)
        network.heal()
        for launcher in self.returned:
            launcher.wait_for("waits as a spare")
        self.finishes(self.spares)
        for launcher in self.returned:
            launcher.wait()
            self.assertNotIn("is stepping", launcher.out)
        self.leaves_only_proof_of_its_end()

    def leaves_only_proof_of_its_end(self) -> None:
        """A keeper's note stays for first hosts that have missed the end. Nothing else does, and it delays no job."""
        names = [note.name for note in NOTES.iterdir()]
        self.assertEqual([name for name in names if not re.fullmatch("[0-9a-f]+-[0-9a-f]{16}", name)], [])
        self.assertLessEqual(len(names), len(self.spares + self.returned))
        self.assertEqual(list(self.job.folder.glob(".halyard-*")), [])
        self.job.stop_file.unlink()
        self.start_again(HOLDS_BACK)
        for launcher in self.returned:
            launcher.wait_for("is stepping")
            self.assertNotIn(HOLDS_BACK, launcher.out)
        self.finishes(self.returned)
        self.assertCountEqual([note.name for note in NOTES.iterdir()], names)


class Notes(MovedJob):
    def test_keep_a_second_job_from_starting_behind_a_cut_that_outlasts_the_start_up_timeout(self):
        self.cut()
        self.start_again(HOLDS_BACK, STARTUP_TIMEOUT="15s")
        time.sleep(17)
        self.stand_by_once_the_cut_heals()

    def test_and_behind_a_firewall_that_rejects_calls(self):
        for machine in 3, 4, 5:
            network[machine].add_firewall()
            network[machine].filter(network.between(network[:3], None) + " reject", network.between(None, network[:3]) + " drop")
            self.addCleanup(network[machine].filter)
        self.start_again(HOLDS_BACK)
        time.sleep(3)
        self.cut()
        for machine in 3, 4, 5:
            network[machine].filter()
        self.stand_by_once_the_cut_heals()

    def test_hold_no_job_back_for_longer_than_the_rejoin_timeout(self):
        self.cut()
        self.job.signal(signal.SIGKILL, 3, 4, 5)
        for note in NOTES.glob("*-*"):  # the keepers' notes are on their own machines
            note.unlink()
        began = time.monotonic()
        self.start_again("is stepping", REJOIN_TIMEOUT="3s")
        self.assertGreaterEqual(time.monotonic() - began, 3)
        self.finishes(self.returned)


class Beacon(MovedJob):
    def test_keeps_hosts_with_empty_disks_from_starting_a_second_job_in_the_same_directory(self) -> None:
        for note in NOTES.iterdir():
            note.unlink()
        self.cut()
        self.start_again(SEES_BEACON)
        self.stand_by_once_the_cut_heals()

    def test_and_those_whose_cut_outlasts_the_rejoin_timeout(self) -> None:
        self.cut()
        self.start_again(SEES_BEACON, REJOIN_TIMEOUT="3s")
        self.stand_by_once_the_cut_heals()


class NotesOfKeepers(MovedJob):
    def test_let_the_same_commands_start_at_once_after_the_job_was_killed(self):
        self.job.signal(signal.SIGKILL, 3, 4, 5)
        for spare in self.spares:
            spare.wait()
        self.job.start_all(spares=[3, 4, 5])
        for machine in range(3):
            self.job.launchers[machine].wait_for("is stepping")
        self.finishes([self.job.launchers[machine] for machine in range(3)])


class NotesOfCrashedHosts(MovedJob):
    def remove_host(self, host):
        self.job.signal(signal.SIGKILL, host)

    def test_do_the_same(self):
        self.cut()
        self.start_again(HOLDS_BACK)
        self.stand_by_once_the_cut_heals()


class Healing(MovedJob):
    def test_ends_the_second_job_and_not_the_first(self):
        self.start_with_empty_disks_behind_a_cut()
        for launcher in self.returned:
            launcher.wait_for("is stepping")
        network.heal()
        self.assertEqual([launcher.wait() for launcher in self.returned], [1] * 3, self.job)
        self.assertIn("an earlier job", self.returned[0].out)
        self.finishes(self.spares)


class TwinInADirectory(MovedJob):
    """The second job is at another object than the first, as it would be in an earlier loop or task."""

    def program(self) -> list[object]:
        return ["sh", "-c", 'echo is stepping; exec "$0" "$@" name=${LOOP:-later}', test_program("checkpoint_workload"),
                f"stop={self.job.stop_file}", f"directory={self.job.folder}/saved", "every=20", "step_us=2000"]

    def test_saves_nothing(self) -> None:
        until(lambda: all(" saved " in spare.out.rpartition(" restored ")[2] for spare in self.spares), self.job.__str__)
        self.job.environment |= {"LOOP": "earlier"}
        self.start_with_empty_disks_behind_a_cut()
        until(lambda: any(" saved " in each.out or "rendezvous is using" in each.out for each in self.returned), self.job.__str__)
        self.assertFalse(any(" saved " in each.out for each in self.returned), self.job)
        self.finishes(self.spares)


class EmptyDisksBehindACut(MovedJob):
    """An open bug."""

    def test_found_no_second_job(self) -> None:
        self.start_with_empty_disks_behind_a_cut()
        self.assertFalse(any("is stepping" in each.out for each in self.returned), "a second job began")

    def control(self) -> None:
        self.cut()
        self.start_again(HOLDS_BACK)
        self.stand_by_once_the_cut_heals()


class Rejoining(MovedJob):
    def test_as_spares_founds_no_job_even_with_empty_disks_behind_a_cut(self):
        for note in NOTES.iterdir():
            note.unlink()
        self.cut()
        self.returned = [self.job.start_spare(machine) for machine in range(3)]
        time.sleep(3)
        self.stand_by_once_the_cut_heals()


if __name__ == "__main__":
    enter_private_namespaces()
    network = Network(6)
    unittest.main()
