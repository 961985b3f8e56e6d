"""Under --hostfile, the input and the output are as safe as without it."""
import fcntl
import os
import sys
import unittest

from harness import Network, enter_private_namespaces, test_program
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

    def test_a_file_is_read_again_after_a_restart(self) -> None:
        with open(self.folder / "input", "w+b") as file:
            file.truncate(70 << 20)
            job = self.run_on(2, "-n", 2, "--restarts", 1, "sh", "-c", "[ $HALYARD_RANK = 1 ] || { wc -c; ! mkdir once; }", stdin=file)
        self.assertEqual((job.wait(), job.out.split()), (0, [str(70 << 20)] * 2), job)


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
