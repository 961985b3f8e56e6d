"""Hosts whose ranks fail, hang, cannot be killed or have finished, and what that must not cost the others."""
import re
import signal
import tempfile
import time
import unittest
from pathlib import Path

from harness import HANG_SECONDS, Job, Network, Started, enter_private_namespaces, send_signal, test_program, until
from hung_mount import hung_mount
from patient import SickTest


def script(text: str) -> list[str]:
    """A wrapper, in which $2 is the test's folder."""
    return ["sh", "-c", text, "wrapper"]


class RanksTest(SickTest):
    def prepare(self, hosts: int, **settings: str) -> Job:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.network = Network(hosts)
        self.job = self.enterContext(Job(hosts, hosts, self.network, self.folder, environment=settings))
        return self.job


class UnfitSpares(RanksTest):
    def drain_to_a_spare_that_runs(self, command: str) -> Job:
        job = self.start(3, 3, 64, spares=1, timeout=8,
                         wrapper=script(f'grep -qzx -- --spare /proc/$PPID/cmdline || exec "$@"; {command}'))
        self.begin_drain(2)
        job.launchers[2].wait_for("draining host 2")
        self.begin_save(2)
        job.launchers[3].wait_for("stands by as a spare")
        self.assertEqual(job.launchers.pop(2).wait(), 0, job)
        self.save(3)
        self.assertEqual(self.said().count("restored 0"), 3, job)
        self.finish()
        return job

    def test_one_whose_ranks_fail_after_init_gives_them_up(self) -> None:
        self.drain_to_a_spare_that_runs('"$@" | { grep -q restored; kill -KILL 0; }')

    def test_one_whose_ranks_hang_before_init_is_named_and_gives_them_up(self) -> None:
        self.assertIn("on host 2 did not call halyard_init", self.drain_to_a_spare_that_runs("sleep 1000").output())


class LostSpare(RanksTest):
    def test_one_that_dies_as_its_ranks_start_uses_no_restart(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.network = Network(4)
        self.job = job = self.enterContext(Job(3, 3, self.network, self.folder))
        wrapper = script('grep -qzx -- --spare /proc/$PPID/cmdline || exec "$@"; echo starting up; sleep 1000')
        program = [*wrapper, test_program("sick_state"), self.folder, 1]
        for host in range(3):
            job.launch(host, "run", "--restarts", 1, program=program)
        job.await_matches("restored 0", 3)
        job.launch_spare(3, self.network[3], "run", "--restarts", 1, program=program).wait_for("waits as a spare")
        self.power_off(2)
        job.launchers[3].wait_for("starting up")
        self.power_off(3)
        job.await_matches("restored 0", 5)
        self.finish()


class StuckProcesses(RanksTest):
    def test_one_does_not_hold_up_a_restart_or_the_next_task(self) -> None:
        for options, status in (["--restarts", 1], 0), (["--tasks", 2, "--ranks-per-task", 2], 1):
            job = self.prepare(2, HALYARD_STARTUP_TIMEOUT="16s")
            with self.subTest(options=options), hung_mount(self.folder / "disk") as is_stuck:
                first = ('cd "$2"; [ -e stop ] && exec "$@"; echo began; [ $HALYARD_RANK = 0 ] && exec cat disk/file; '
                         "until [ -e stop ]; do sleep 0.1; done; exit 3")
                job.launch_all("run", *options, program=[*script(first), test_program("sick_state"), self.folder, 1])
                self.assertTrue(is_stuck.wait(HANG_SECONDS), job)
                job.launchers[1].wait_for("began")
                (self.folder / "stop").touch()
                job.await_matches("restored 0", 2)
                self.assertEqual([each.wait() for each in job.launchers.values()], [status] * 2, job)
                self.assertIn("is stuck in the kernel", job.output())

    def test_one_that_holds_the_last_port_uses_no_further_restart(self) -> None:
        for spares in 0, 1:
            with self.subTest(spares=spares):
                job = self.start(3, 3, 64, spares, timeout=16, restarts=1, prefix=["env", "HALYARD_PORTS=7100-7102"])
                linger, stop = self.folder / "linger", self.folder / "stop"
                with hung_mount(self.folder / "disk") as is_stuck:
                    linger.symlink_to("disk/file")
                    stop.touch()
                    self.assertTrue(is_stuck.wait(HANG_SECONDS), job)
                    linger.unlink()
                    stop.unlink()
                    job.kill(1)
                    job.launchers[0].wait_for("is stuck in the kernel")
                    self.assert_restores(1) if spares else time.sleep(2)
                self.assert_restores(1)
                self.finish()


class LongSaveOfADrain(RanksTest):
    def test_it_is_waited_for_while_it_moves(self) -> None:
        job = self.start(3, 3, 16 * 1024, spares=1, timeout=8)
        for machine in self.network:
            machine.throttle("24mbit")
        drain = self.begin_drain(2)
        job.launchers[2].wait_for("draining host 2")
        time.sleep(1)
        self.begin_save(2)
        job.launchers[3].wait_for("in place of host 2")
        for machine in self.network:
            machine.unthrottle()
        self.assert_restores(2)
        self.assertEqual(drain.wait(), 0, drain)
        self.finish()


class FinishedHosts(RanksTest):
    def test_a_drain_and_a_notice_leave_the_last_rank_alone(self) -> None:
        wrapper = script('"$@" || exit; echo finalized; while [ $HALYARD_RANK = 0 -a ! -e "$2/go" ]; do sleep 0.1; done')
        job = self.start(3, 3, 64, spares=1, options=["--notice", "9s"], wrapper=wrapper)
        (self.folder / "stop").touch()
        self.await_lines("finalized", 3)
        until(lambda: not job.launchers[1].pids_of(1) and not job.launchers[2].pids_of(2), job.__str__)
        self.assertEqual(self.begin_drain(1).wait(), 0, job)
        job.launchers[2].process.terminate()
        self.assertEqual(job.launchers.pop(2).wait(), 128 + signal.SIGTERM)
        (self.folder / "go").touch()
        self.finish()
        self.assertNotIn("restarting", self.said())


class LateSpare(RanksTest):
    def expect_no_restart_for(self, spare: Started, seconds: int) -> None:
        spare.wait_for("waits as a spare")
        time.sleep(seconds)
        self.assertNotIn("a spare has come", self.job.output())

    def test_it_spares_a_rank_that_writes_the_result_while_the_others_finalize(self) -> None:
        job = self.start(3, 3, 64)
        self.power_off(2)
        self.assert_restores(1)
        (self.folder / "linger").touch()
        (self.folder / "stop").touch()
        self.await_lines("stopped\n", 3)
        self.network[2].plug(True)
        self.expect_no_restart_for(job.launch_spare(2, self.network[2], "run", "--restarts", 3, program=self.program), 15)
        (self.folder / "linger").unlink()
        self.finish()

    def test_it_spares_a_program_with_no_loop_that_has_run_for_a_minute(self) -> None:
        job = self.prepare(3)
        program = [*script('echo began; until [ -e "$1/stop" ]; do sleep 0.2; done'), self.folder]
        job.launch_all("run", "--restarts", 3, program=program)
        job.await_matches("began", 3)
        self.power_off(2)
        job.await_matches("began", 5)
        self.network[2].plug(True)
        time.sleep(61)
        self.expect_no_restart_for(job.launch_spare(2, self.network[2], "run", "--restarts", 3, program=program), 4)
        self.finish()


class CutOffTest(RanksTest):
    def expect_an_error_as_the_lease_ends(self, restarts: int) -> None:
        """That is after 3 s, and the ranks are killed after 10."""
        job = self.prepare(3)
        job.launch_all("run", "--restarts", restarts, "--tasks", 3, "--ranks-per-task", 1, program=[test_program("sick_state"), self.folder, 1])
        job.await_matches("restored 0", 3)
        self.network[2].plug(False)
        self.begin_save(1)
        until(lambda: "failed: " in job.launchers[2].out, "the save's error", 8)


class CutOffTaskWithoutRestarts(CutOffTest):
    def test_it_is_told_promptly(self) -> None:
        self.expect_an_error_as_the_lease_ends(restarts=0)


class CutOffTask(CutOffTest):
    def test_it_is_told_promptly(self) -> None:
        self.expect_an_error_as_the_lease_ends(restarts=1)

    def test_one_with_no_restart_left_waits_out_a_short_cut(self) -> None:
        job = self.start(3, 3, 64, spares=1, restarts=1, options=["--tasks", 3, "--ranks-per-task", 1])
        send_signal(job.launchers[2].pids_of(0), signal.SIGKILL)
        self.await_lines("restored 1", 1)
        machine = next(self.network[index] for index, each in job.launchers.items() if "restored 1" in each.out)
        machine.plug(False)
        self.begin_save(2)
        time.sleep(4.5)
        machine.plug(True)
        self.save(2)
        self.finish()

    def test_its_save_fails_before_its_ranks_are_killed(self) -> None:
        job = self.start(3, 3, 64, options=["--tasks", 3, "--ranks-per-task", 1])
        self.network[2].plug(False)
        self.begin_save(2)
        job.launchers[2].wait_for("failed: .*cut off")
        self.network[2].plug(True)
        self.save(3)
        self.finish()


class WaitingTask(RanksTest):
    def test_its_healthy_ranks_rejoin(self) -> None:
        """They wait for longer than the start-up timeout."""
        job = self.prepare(6, HALYARD_STARTUP_TIMEOUT="12s")
        job.launch_all("run", "--restarts", 3, "--tasks", 2, "--ranks-per-task", 3, program=[test_program("sick_rejoiner"), self.folder])
        job.await_matches("joined", 6)
        self.power_off(max(machine for machine, launcher in job.launchers.items() if "0] joined" in launcher.out))
        job.await_matches("restarting", 1)
        time.sleep(15)
        (self.folder / "stop-1").touch()
        job.await_matches("0] joined", 5)
        (self.folder / "stop-0").touch()
        job.await_exit(HANG_SECONDS)
        self.assertEqual(len(set(re.findall(r"0] joined as (\d+)", job.output()))), 3, job)


if __name__ == "__main__":
    enter_private_namespaces()
    unittest.main()
