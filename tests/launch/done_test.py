"""A status of 0 means that the work is done, however a script, a wrapper or an abort ends it."""
import gzip
import signal
import sys
import unittest

from endings_test import RESTARTS, EndingsTest
from harness import test_program
from launching import MEMBER, until
from wrappers_test import FINISHER, inside


class Leftovers(EndingsTest):
    def bash(self, script: str, status: int = 0, last_word: str | None = None, **settings: str) -> str:
        job = self.run_job(1, "bash", "-c", script, streams={"cwd": self.folder}, **settings)
        self.expect(job, status, last_word)
        return job.out

    def test_a_filter_is_waited_for_while_it_sleeps_and_so_is_the_next(self) -> None:
        self.assertEqual(self.bash("echo result > >(sleep 0.5; cat | { sleep 0.5; cat; })"), "result\n")

    def test_so_is_one_whose_pipe_a_server_has_inherited(self) -> None:
        self.bash("exec > >(gzip >out.gz); sleep 1000 & echo result")
        self.assertEqual(gzip.decompress((self.folder / "out.gz").read_bytes()), b"result\n")

    def test_and_a_process_in_the_background_while_it_works(self) -> None:
        self.assertEqual(self.bash("{ for ((i = 0; i < 200000; ++i)); do :; done; echo result; } &", GRACE="100s"), "result\n")

    def test_servers_are_killed_and_fail_nothing(self) -> None:
        for server in "sleep 1000", "tail -f /dev/null | cat":
            self.bash(f"{server} &", 0, "has left .* running, which is killed", GRACE="1000s")
        for server in "while :; do :; done", "true | sleep 1000":
            self.bash(f"{server} &", 0, "has left .* running, which is killed", GRACE="1s")

    def test_one_that_has_inherited_the_ranks_input_is_no_filter(self) -> None:
        job = self.run_job(1, sys.executable, "-c", "import subprocess; subprocess.Popen(['sleep', '1000'])",
                           before=["sh", "-c", 'echo unread | "$@"', "feeder"], GRACE="1000s")
        self.expect(job, 0)

    def test_a_filter_that_never_reads_its_input_fails_the_rank(self) -> None:
        self.bash("echo result > >(exec sleep 1000)", 1, "its filter 'sleep' has not finished", GRACE="1s", STARTUP_TIMEOUT="1s")


class LastProgram(EndingsTest):
    def test_no_wrapper_hides_a_failure_before_it_has_joined(self) -> None:
        for ranks in 1, 2:
            self.expect(self.run_job(ranks, *inside('"$@" | cat', FINISHER, "early", signal.SIGKILL.value)), 1, "died without finalizing")
            self.expect(self.run_job(ranks, *inside('HALYARD_HEAP_SIZE=some "$@" | cat', MEMBER)), 9, "exited with status 9")

    def test_nor_one_that_it_has_caused_by_closing_the_socket(self) -> None:
        wrapper = sys.executable, "-c", "import subprocess, sys; subprocess.run(sys.argv[1:])"
        self.expect(self.run_job(1, *wrapper, MEMBER), 1, "its wrapper had closed the socket")

    def test_nor_that_it_has_not_waited_for_the_program(self) -> None:
        self.assertNotEqual(self.run_job(2, "setsid", MEMBER).wait(), 0)


class AbortWithZero(EndingsTest):
    def test_the_callers_script_goes_on_after_the_other_hosts_ranks_have_been_killed(self) -> None:
        for options in [], RESTARTS:
            script = inside(f'"$@"; [ $HALYARD_RANK = 2 ] || exit; until [ -e {self.stop_file} ]; do sleep 0.05; done; echo stored', MEMBER, "abort", 0)
            self.port = self.reserve_port()
            launchers = self.hosts(3, 3, *script, options=options)
            for each in launchers:
                each.wait_for("incarnation 0")
            until(lambda: not launchers[0].pids_of(0) and not launchers[1].pids_of(1), "the other ranks to be killed")
            self.stop_file.touch()
            self.expect(launchers, 0)
            self.assertIn("stored", launchers[2].out)
            self.stop_file.unlink()

    def test_and_its_failure_is_the_jobs(self) -> None:
        for options in [], RESTARTS:
            job = self.run_job(2, *inside('"$@"; exit 7', MEMBER, "abort", 0), options=options)
            self.expect(job, 7, "rank 1 exited with status 7 after the abort with status 0")

    def test_so_is_the_loss_of_its_host(self) -> None:
        launchers = self.hosts(3, 3, *inside('"$@"; echo storing; sleep 1000', MEMBER, "abort", 0), options=RESTARTS)
        launchers[2].wait_for("storing")
        launchers[2].crash()
        self.expect(launchers[:2], 1, "lost host 2")


class OpenLoop(EndingsTest):
    def test_a_rank_that_exits_with_0_inside_it_has_failed_by_itself(self) -> None:
        (self.folder / "quit").touch()
        job = self.run_job(2, test_program("checkpoint_moves_workload"), f"stop={self.stop_file}", f"quit={self.folder / 'quit'}")
        self.expect(job, 1, "in the middle of a checkpoint loop")


if __name__ == "__main__":
    unittest.main()
