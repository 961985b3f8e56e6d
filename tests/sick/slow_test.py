"""States that take longer than HALYARD_STARTUP_TIMEOUT, or than half a notice, to cross a link or to leave a disk."""
import signal
import time
import unittest
from pathlib import Path

from harness import HANG_SECONDS, enter_private_namespaces, until
from patient import SickTest


class SlowLink(SickTest):
    def test_a_restore_sends_little_more_than_the_state_however_long_it_takes(self) -> None:
        self.start(3, 24, 1024, spares=1, timeout=8)
        self.network[3].throttle("16mbit")
        self.power_off(2)
        self.assert_restores(1)
        # The spare is to hold a copy of every part.
        self.assertLess(self.network[3].queue_statistics()["bytes"], 1.25 * 24 * 2**20)
        time.sleep(12)
        self.assertLess(self.network[3].queue_statistics()["bytes"], 1.25 * 24 * 2**20)
        self.finish()


class VerySlowTest(SickTest):
    """One piece takes longer than a holder may be silent."""

    def expect_a_save_and_no_restart(self) -> None:
        self.begin_save(2)
        until(lambda: self.said().count("saved 2") == 3 or "restarting" in self.said(), lambda: f"the save did not succeed{self.job}")
        self.assertNotIn("restarting", self.said(), "the save did not succeed")
        self.finish()


class VerySlowLink(VerySlowTest):
    def test_a_save_replaces_no_host(self) -> None:
        self.start(3, 3, 256, spares=1, timeout=15)
        self.network[2].throttle("600kbit", burst="16kb")
        self.expect_a_save_and_no_restart()


class LongQueue(VerySlowTest):
    """The first test shows an open bug, and the second is its control."""

    def save_at(self, rate: str) -> None:
        self.start(3, 3, 256, spares=1, timeout=9)
        self.network[2].throttle_large_packets(rate)
        self.expect_a_save_and_no_restart()

    def test_of_seconds(self) -> None:
        self.save_at("200kbit")

    def test_of_milliseconds(self) -> None:
        self.save_at("100mbit")


class SlowDisks(SickTest):
    def test_holders_that_are_busy_reading_are_waited_for(self) -> None:
        self.start(3, 3, 64 * 1024, spares=1, disks=True, timeout=8)
        for machine in 0, 1:
            self.set_pace(machine, 200)
        self.power_off(2)
        self.job.launchers[3].wait_for("in place of host 2")
        time.sleep(11)
        for machine in 0, 1:
            self.set_pace(machine, 0)
        self.assert_restores(1)
        self.finish()


class BusyDisk(SickTest):
    def test_a_restore_reads_each_part_from_the_disk_once(self) -> None:
        job = self.start(1, 2, 16 * 1024, disks=True)

        def mib_read(pid: int) -> float:
            return int(Path(f"/proc/{pid}/io").read_text().split()[1]) / 2**20
        launcher = job.launchers[0].process.pid
        before = mib_read(launcher)
        job.kill(1)
        self.assert_restores(1)
        self.assertAlmostEqual(sum(map(mib_read, [launcher, job.pid_of(0), job.pid_of(1)])) - before, 32, delta=8)
        self.finish()

    def test_a_store_that_is_working_through_a_backlog_blames_nobody_for_the_time(self) -> None:
        job = self.start(4, 12, 8 * 1024, spares=1, disks=True, timeout=6)
        self.set_pace(0, 300)
        self.save(2)
        self.finish()
        self.assertNotRegex(job.output(), "failed|restarting")


class Suspension(SickTest):
    def test_a_save_outlasts_a_suspension_of_any_length(self) -> None:
        launcher = self.start(1, 1, 32 * 1024, disks=True, timeout=6).launchers[0]
        self.set_pace(0, 100)
        self.begin_save(2)
        time.sleep(1)
        launcher.process.send_signal(signal.SIGTSTP)
        time.sleep(8)
        launcher.process.send_signal(signal.SIGCONT)
        self.save(2)
        self.finish()
        self.assertNotRegex(self.job.output(), "failed|restarting")


class HandOver(SickTest):
    def test_a_new_save_sends_nothing_until_a_host_with_notice_has_handed_over_the_old_one(self) -> None:
        job = self.start(3, 3, 8 * 1024, spares=1, disks=True)

        def bytes_on_disks() -> int:
            return sum(each.stat().st_size for each in self.folder.glob("disk-[01]/**/*"))
        before = bytes_on_disks()
        (stall := self.folder / "disk-3.stall").touch()
        job.launchers[2].process.send_signal(signal.SIGTERM)
        job.launchers[2].wait_for("draining host 2")
        time.sleep(2)
        self.begin_save(2)
        time.sleep(3)
        self.assertLess(bytes_on_disks(), before + 2**20)
        stall.unlink()
        self.assertEqual(job.launchers.pop(2).wait(), 128 + signal.SIGTERM)
        job.launchers[3].wait_for("(restored|saved) 2")
        self.assertEqual(self.said().count("restored 0"), 3, job)
        self.finish()


class Notices(SickTest):
    def resume_after_three_notices(self, disks: list[int]) -> None:
        job = self.start(5, 5, 64, disks=True, restarts=0)
        for host in 2, 3, 4:
            job.launchers[host].process.send_signal(signal.SIGTERM)
        time.sleep(2)
        self.begin_save(2)
        job.await_exit(HANG_SECONDS, success=False)
        for host, disk in enumerate(disks):
            job.launch(host, "run", "--checkpoint-dir", self.folder / f"disk-{disk}", program=self.program)
        self.launchers = dict(job.launchers)
        self.await_lines("restored 2", 5)
        self.finish()


class NoticesWithoutRestarts(Notices):
    def test_the_hosts_that_stay_are_enough(self) -> None:
        self.resume_after_three_notices([0, 1, 5, 6, 7])


class EndedHostByHost(Notices):
    def test_the_hosts_that_were_signalled_first_are_enough(self) -> None:
        self.resume_after_three_notices([5, 6, 2, 3, 4])


class SecondDrain(SickTest):
    def test_a_drain_does_not_take_the_answer_to_a_later_one(self) -> None:
        job = self.start(3, 3, 64, spares=1, disks=True, options=["--max-guests", 0])
        (stall := self.folder / "disk-3.stall").touch()
        first = self.begin_drain(2)
        job.launchers[2].wait_for("draining host 2")
        job.kill(2)
        job.launchers[3].wait_for("in place of host 2")
        second = self.begin_drain(2)
        self.assertEqual(second.wait(), 1, second)
        time.sleep(1)
        self.assertFalse(first.exited, first)
        stall.unlink()
        self.assertEqual(first.wait(), 0, first)
        until(lambda: job.launchers[2].exited, job.__str__)
        self.assert_restores(1)
        self.finish()


if __name__ == "__main__":
    enter_private_namespaces()
    unittest.main()
