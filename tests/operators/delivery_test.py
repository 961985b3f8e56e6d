"""Under --hostfile, the input and the output are as safe as without it."""
import fcntl
import os
import subprocess
import sys
import time
import unittest
from pathlib import Path

from harness import Network, enter_private_namespaces, test_program, until
from hostfile_test import HostFileCase
from operating import WALKER


class Delivery(HostFileCase):
    def test_a_result_that_is_held_up_as_the_job_ends_is_waited_for(self) -> None:
        stall = "until [ -e printed ]; do sleep 0.05; done; sleep 7; cat"
        self.script("127.0.0.1", f'shift; sh -c "exec $*" | {{ {stall}; }}; exit')
        job = self.run_on(2, "-n", 2, "sh", "-c", "[ $HALYARD_RANK = 1 ] || { echo result; touch printed; }")
        self.assertEqual((job.wait(), job.out), (0, "result\n"), job)

    def test_an_abort_with_status_0_is_no_success_if_some_output_never_comes(self) -> None:
        self.script("127.0.0.1", 'shift; sh -c "exec $*" 2>&1 >/dev/null | { while read -r line; do [ -e go ] || echo "$line" >&2; done; sleep 1000; }; exit')
        job = self.run_on(2, "-n", 2, "sh", "-c", f"echo ready >&2; until [ -e go ]; do sleep 0.05; done; exec {test_program('launch_member')} abort 0")
        job.wait_for("ready", 2)
        (self.folder / "go").touch()
        self.assertEqual(job.wait(), 1, job)
        self.assertIn("some output of 127.0.0.1 may be missing", job.last_word)

    def test_tasks_whose_output_the_command_has_lost_run_again_in_the_next_job(self) -> None:
        survey = "-n", 2, "--tasks", 4, "--ranks-per-task", 1, "--checkpoint-dir", self.folder / "survey", "echo", "result"
        with open(os.memfd_create("full", os.MFD_ALLOW_SEALING), "wb") as full:
            fcntl.fcntl(full, fcntl.F_ADD_SEALS, fcntl.F_SEAL_GROW)
            job = self.run_on(2, *survey, stdout=full)
        self.assertEqual(job.wait(), 1, job)
        job = self.run_on(2, *survey)
        self.assertEqual((job.wait(), job.out.count("result")), (0, 4), job)

    def test_so_do_those_whose_last_line_has_no_end(self) -> None:
        survey = "-n", 1, "--tasks", 3, "--ranks-per-task", 1, "--checkpoint-dir", self.folder / "survey", "printf", "result"
        with open(os.memfd_create("full", os.MFD_ALLOW_SEALING), "wb") as full:
            fcntl.fcntl(full, fcntl.F_ADD_SEALS, fcntl.F_SEAL_GROW)
            self.assertEqual(self.run_on(1, *survey, stdout=full).wait(), 1)
        job = self.run_on(1, *survey)
        self.assertEqual((job.wait(), job.out.count("result")), (0, 3), job)

    def test_a_step_is_not_saved_until_the_output_before_it_has_arrived(self) -> None:
        self.script("127.0.0.1", 'shift; sh -c "exec $*" | { until [ -e go ]; do sleep 0.05; done; cat; }; exit')
        events = self.folder / "events"
        events.touch()
        job = self.run_on(2, "-n", 2, "--restarts", 1, "--event-log", events,
                          test_program("checkpoint_workload"), "stop=stop", "every=10", "step_us=2000")
        until(lambda: " stepping 0 " in events.read_text(), "a step")
        time.sleep(1)
        self.assertNotIn(" saved ", events.read_text())
        (self.folder / "go").touch()
        until(lambda: " saved " in events.read_text(), "a save")
        (self.folder / "stop").touch()
        self.assertEqual(job.wait(), 0, job)

    def test_a_step_is_not_saved_until_the_command_has_written_its_unfinished_line(self) -> None:
        events = self.folder / "events"
        events.touch()
        job = self.run_on(1, "-n", 1, "--restarts", 1, "--event-log", events, "sh", "-c",
                          f"printf begun; exec {test_program('checkpoint_workload')} stop=stop every=10 step_us=2000 >/dev/null")
        until(lambda: " saved " in events.read_text(), "a save")
        job.process.kill()
        job.wait()
        self.assertEqual(job.out, "begun")

    def test_the_input_goes_on_after_a_notice(self) -> None:
        job = self.run_on(1, "-n", 1, "sh", "-c", "trap 'echo told; exec cat' TERM; echo ready; while :; do sleep 0.05; done", stdin=subprocess.PIPE)
        job.wait_for("ready")
        job.process.terminate()
        job.wait_for("told")
        with job.process.stdin as pipe:
            os.write(pipe.fileno(), b"more\n")
        self.assertEqual((job.wait(), job.out), (143, "ready\ntold\nmore\n"), job)

    def test_a_file_may_be_shorter_than_it_says(self) -> None:
        with open("/sys/devices/system/cpu/possible") as file:
            job = self.run_on(1, "-n", 1, "--restarts", 1, "cat", stdin=file)
        self.assertEqual((job.wait(), job.out), (0, Path(file.name).read_text()), job)

    def test_machines_that_a_busy_sshd_turns_away_are_called_again(self) -> None:
        for number in 1, 2:
            self.script(f"127.0.0.{number}", f"! mkdir busy{number} 2>/dev/null || {{ echo 'kex_exchange_identification: closed' >&2; exit 255; }}")
        job = self.run_on(2, "-n", 2, "true")
        self.assertEqual((job.wait(), job.err), (0, ""), job)

    def test_a_file_is_read_again_after_a_restart(self) -> None:
        with open(self.folder / "input", "w+b") as file:
            file.truncate(70 << 20)
            job = self.run_on(2, "-n", 2, "--restarts", 1, "sh", "-c", "[ $HALYARD_RANK = 1 ] || { wc -c; ! mkdir once; }", stdin=file)
        self.assertEqual((job.wait(), job.out.split()), (0, [str(70 << 20)] * 2), job)


class SlowInput(HostFileCase):
    def test_the_other_machines_wait_for_as_long_as_it_moves(self) -> None:
        pieces = "for each in $(seq 48); do dd bs=64k count=1 status=none; sleep 0.25; done"
        self.script("127.0.0.1", f'shift; {{ {pieces}; cat; }} | sh -c "exec $*"; exit')
        self.environment |= {"HALYARD_STARTUP_TIMEOUT": "8s", "HALYARD_REJOIN_TIMEOUT": "2s"}
        with open(self.folder / "input", "w+b") as file:
            file.truncate(8 << 20)
            job = self.run_on(2, "-n", 2, "--restarts", 1, "wc", "-c", stdin=file)
        self.assertEqual((job.wait(), sorted(job.out.split())), (0, ["0", str(8 << 20)]), job)


class Ports(HostFileCase):
    def test_one_for_each_rank_and_two_more_are_enough(self) -> None:
        self.script("call", 'machine=$1; shift; eval "exec $(cat enter.$machine) $*"')
        for machine in network:
            (self.folder / f"enter.{machine.address}").write_text(" ".join(map(str, machine.enter)))
        self.environment["HALYARD_PORTS"] = "9000-9003"
        self.finish(self.run_on("\n".join(machine.address for machine in network).encode(), "-n", 4, WALKER), 4)


if __name__ == "__main__":
    if "Ports" in sys.argv:
        enter_private_namespaces()
        network = Network(2)
    unittest.main()
