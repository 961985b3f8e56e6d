"""`halyard run --hostfile`, on loopback, with a script in the place of ssh."""
import os
import pty
import random
import re
import signal
import subprocess
import unittest
from pathlib import Path
from typing import Any

from harness import Started, send_signal, until
from harness.process import processes_with
from operating import HALYARD, WALKER, Case

# As with ssh, the command starts elsewhere, with few variables, and outlives its caller.
CALL = """
echo $1 >>called
test -e $1 && . ./$1
machine=$1 folder=$PWD; shift; cd /
env -i TEST_MARK=$TEST_MARK TEST_MACHINE=$folder/$machine ASAN_OPTIONS="$ASAN_OPTIONS" TSAN_OPTIONS="$TSAN_OPTIONS" sh -c "exec $*"
exit $?
"""


class HostFileCase(Case):
    def setUp(self) -> None:
        super().setUp()
        self.script("call", CALL)

    def run_on(self, hosts: int | bytes, *arguments: object, **popen_arguments: Any) -> Started:
        """`hosts` is the file, or a number of machines. A script named as a machine runs when that one is called."""
        text = hosts if isinstance(hosts, bytes) else b"".join(b"127.0.0.%d\n" % (each + 1) for each in range(hosts))
        (self.folder / "hosts").write_bytes(text)
        return self.start(HALYARD, "run", "--hostfile", "hosts", "--ssh", "./call", *arguments, **popen_arguments)

    def on_machine(self, number: int) -> list[int]:
        return processes_with(f"TEST_MACHINE={self.folder}/127.0.0.{number}")

    def assert_ends(self, job: Started, status: int) -> None:
        self.assertEqual(job.wait(), status, job)
        self.assertEqual(job.descendants(), [], job)


class Files(HostFileCase):
    def test_are_read_as_people_have_them(self) -> None:
        for text in [b"\xef\xbb\xbf# rack 1\r\n127.0.0.1 slots=2\r\n\r\n\t127.0.0.2   slots = 4 max_slots=8 # new\r\n",
                     b"127.0.0.1:2\n127.0.0.2:2", b"127.0.0.1\n127.0.0.1\n127.0.0.2\n127.0.0.2\n",
                     b"127.0.0.1 slots=1\n127.0.0.2 max-slots=2\n127.0.0.1 cpu=1\n"]:
            with self.subTest(text):
                job = self.run_on(text, "-n", 4, "sh", "-c", "echo $HALYARD_RANK ${TEST_MACHINE##*.}")
                self.assert_ends(job, 0)
                self.assertEqual((sorted(job.out.splitlines()), job.err), (["0 1", "1 1", "2 2", "3 2"], ""))

    def test_may_name_users_and_ipv6_addresses(self) -> None:
        for text in [b"ann@127.0.0.1", b"::1", b"ann@[::1]:4"]:
            self.assert_ends(self.run_on(text, "-n", 1, "true"), 0)
        self.assertEqual((self.folder / "called").read_text().split(), ["ann@127.0.0.1", "::1", "ann@::1"])

    def test_what_is_wrong_is_named_before_any_machine_is_called(self) -> None:
        for text, options, complaint in [
                (b"# none\n", [], "names no machine"), ("a\nb\n".encode("utf-16"), [], "UTF-8"), (b"# x\ra\rb\r", [], "line 1: .*CR"),
                (b"a\nb slots=two", [], 'line 2: .*"two"'), (b"a slots=0", [], "line 1: .*from 1"), (b"a:2 slots=2", [], "twice"),
                (b"a slot=2", [], 'line 1: "slot=2"'), (b"a b", [], "one machine on each line"), (b"n[1-4]", [], "line 1: .*not a machine"),
                (b"-v", [], "not a machine"), (b"a;b", [], "not a machine"), (b"@a", [], "not a machine"),
                (b"ann@a\nbob@a", [], "line 2: a has another user on line 1"), (b"a slots=3\nb slots=1", [], "line 2: b has slots=1.* 2 ranks"),
                (b"a\na", ["--hosts", 2], "names only 1"), (b"a", ["--hosts", 0], "--hosts must be"),
                (b"a\nb", ["--rendezvous", "a"], "ADDR:PORT"), (b"a", ["-x", "NOT_SET_AT_ALL"], "no variable"),
                (b"a", ["--hosts", 1, "--host-index", 0], "excludes"), (b"a", ["--metrics", "9100"], "ADDR:PORT")]:
            with self.subTest(text=text, options=options):
                self.script("call", "touch called")
                job = self.run_on(text, "-n", 4, *options, "true")
                self.assertIn(job.wait(), (1, 2), job)
                self.assertRegex(job.err, complaint)
                self.assertFalse((self.folder / "called").exists())

    def test_one_that_cannot_be_read_is_named(self) -> None:
        for path in ("missing", "."):
            job = self.start(HALYARD, "run", "-n", 1, "--hostfile", path, "true")
            self.assert_ends(job, 1)
            self.assertIn(f"cannot read the host file {path}:", job.err)


class Starting(HostFileCase):
    def test_arguments_options_variables_and_the_directory_arrive_unchanged(self) -> None:
        self.environment |= {"HALYARD_GRACE": "7s", "OMP_NUM_THREADS": "3", "NAMED": "a 'b'", "UNNAMED": "x"}
        words = ["", "a b", "$HOME", "it's", "[a,b]", "--hostfile", "*"]
        show = 'printf "<%s>" "$(pwd)" "$HALYARD_GRACE" "$OMP_NUM_THREADS" "$NAMED" "$GIVEN" "$UNNAMED" "$@"; echo'
        job = self.run_on(2, "-np", 2, "--tag-output", "-x", "NAMED", "--env", "GIVEN=c=d", "--", "sh", "-c", show, "sh", *words)
        self.assert_ends(job, 0)
        line = "".join(f"<{each}>" for each in [self.folder, "7s", "3", "a 'b'", "c=d", "", *words])
        self.assertEqual(sorted(job.out.splitlines()), [f"[0] {line}", f"[1] {line}"])

    def test_rank_0_gets_the_input_and_its_output_is_whole(self) -> None:
        (self.folder / "in").write_bytes(data := random.Random(1).randbytes(9_000_000))
        with open(self.folder / "in") as source, open(self.folder / "out", "w") as sink:
            self.assert_ends(self.run_on(2, "-n", 2, "cat", stdin=source, stdout=sink), 0)
        self.assertTrue((self.folder / "out").read_bytes() == data)

    def test_ranks_have_a_terminal_if_the_command_has(self) -> None:
        ends = pty.openpty()
        for end in ends:
            self.addCleanup(os.close, end)
        self.assert_ends(self.run_on(2, "-n", 2, "--", "test", "-t", 1, stdout=ends[1]), 0)

    def test_localhost_needs_no_ssh(self) -> None:
        (self.folder / "hosts").write_text("localhost slots=2\n")
        self.script("ssh", "exit 255")
        self.environment["PATH"] = f"{self.folder}:{os.environ['PATH']}"
        job = self.start(HALYARD, "run", "-n", 2, "--hostfile", "hosts", "echo", "here")
        self.assertEqual((job.wait(), job.out), (0, "here\nhere\n"), job)

    def test_tasks_run_on_the_pool(self) -> None:
        job = self.run_on(3, "-n", 4, "--hosts", 2, "--tasks", 5, "--ranks-per-task", 1, "echo", "ran")
        self.assert_ends(job, 0)
        self.assertEqual(sorted(job.out.splitlines()), [f"[task {task}] ran" for task in range(5)])

    def test_a_spare_takes_the_place_of_a_machine_that_cannot_be_called(self) -> None:
        self.script("127.0.0.1", "exit 255")
        self.script("127.0.0.2", "printf Welcome >&2")
        job = self.run_on(3, "-n", 2, "--hosts", 2, "--restarts", 1, WALKER)
        self.finish(job, 2)
        self.assertRegex(job.err, "cannot start on 127.0.0.1: .*255; 127.0.0.3 takes its place")

    def test_with_no_spare_that_machine_is_named_and_nothing_runs(self) -> None:
        self.script("127.0.0.2", "exit 0")
        job = self.run_on(3, "-n", 3, "echo", "started")
        self.assertEqual((job.wait(), job.out), (1, ""), job)
        self.assertIn("cannot start on 127.0.0.2", job.last_word)
        until(lambda: not job.descendants(), job.__str__)

    def test_a_machine_that_never_answers_is_given_up(self) -> None:
        self.script("127.0.0.1", "exec sleep 1000")
        self.environment["HALYARD_STARTUP_TIMEOUT"] = "1s"
        self.assert_ends(job := self.run_on(1, "-n", 1, "true"), 1)
        self.assertIn("127.0.0.1: it has not answered for 1s", job.last_word)

    def test_a_spare_that_never_answers_is_not_waited_for(self) -> None:
        self.script("127.0.0.3", "exec sleep 1000")
        self.environment["HALYARD_STARTUP_TIMEOUT"] = "1000s"
        self.assert_ends(self.run_on(3, "-n", 2, "--hosts", 2, "--restarts", 1, "true"), 0)

    def test_a_missing_program_is_named_once(self) -> None:
        self.assert_ends(job := self.run_on(3, "-n", 3, "no-such-program"), 1)
        self.assertEqual(job.err.count("cannot find no-such-program"), 1, job)


class Ending(HostFileCase):
    def walk(self, *options: object) -> Started:
        job = self.run_on(4, "-n", 3, "--hosts", 3, "--restarts", 2, *self.serve, *options, WALKER)
        job.wait_for("walking", 3)
        self.await_metrics(job, spares=1)
        return job

    def test_the_status_and_the_last_line_are_the_jobs(self) -> None:
        self.assert_ends(job := self.run_on(3, "-n", 3, "sh", "-c", "exit $((HALYARD_RANK == 2 ? 255 : 0))"), 255)
        self.assertIn("rank 2 exited with status 255", job.last_word)
        self.assertEqual(job.err.splitlines().count(job.last_word), 1, job)

    def test_a_drained_hosts_0_is_not_taken_for_success(self) -> None:
        job = self.walk()
        launcher = re.findall(r"PPid:\s*(\d+)", Path(f"/proc/{job.pids_of(0)[0]}/status").read_text())[0]
        self.assertEqual(self.start(HALYARD, "drain", 1, "--pid", launcher).wait(), 0)
        job.wait_for("127.0.0.2 has left: host 1 is drained")
        for number in (signal.SIGSTOP, signal.SIGKILL):
            send_signal([pid for machine in (1, 3, 4) for pid in self.on_machine(machine)], number)
        self.assertEqual(job.wait(), 1, job)
        self.assertIn("every machine was lost", job.last_word)

    def test_sigterm_saves_for_the_next_job(self) -> None:
        job = self.walk("--checkpoint-dir", "saved")
        job.process.terminate()
        self.assert_ends(job, 143)
        again = self.run_on(4, "-n", 3, "--hosts", 3, "--restarts", 2, "--checkpoint-dir", "saved", WALKER)
        self.finish(again, 3)
        self.assertGreaterEqual(int(again.out.split()[2]), 20, again)

    def test_a_reader_that_leaves_ends_the_job(self) -> None:
        job = self.run_on(2, "-n", 2, "yes", "y" * 100, stdout=subprocess.PIPE)
        job.process.stdout.readline()
        job.process.stdout.close()
        self.assert_ends(job, 141)

    def test_the_commands_death_ends_even_ranks_that_ignore_signals(self) -> None:
        self.environment["HALYARD_GRACE"] = "1000s"
        job = self.run_on(2, "-n", 2, "sh", "-c", "trap '' HUP TERM INT; echo deaf; sleep 1000")
        job.wait_for("deaf", 2)
        job.process.kill()
        until(lambda: not job.descendants(), job.__str__)


if __name__ == "__main__":
    unittest.main()
