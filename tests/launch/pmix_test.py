"""`halyard run` serves PMIx, and so starts Open MPI programs. tests/pmi has those that recover."""
import contextlib
import ctypes
import os
import random
import re
import shutil
import signal
import socket
import struct
import unittest
from pathlib import Path

from launching import HALYARD, HANG_SECONDS, PROGRAMS, LaunchTest, Started
from other_launchers_test import SHARED_MEMORY_ONLY, OpenMpi

BINARY = PROGRAMS / "launch_with_ompi-c"
PROGRAM = ["env", "OMPI_MCA_pml=ob1", "OMPI_MCA_btl=self,vader,tcp", "OMPI_MCA_btl_tcp_if_include=lo",
           "OMPI_MCA_mpi_yield_when_idle=1", BINARY]
NOBODY = 65534


def servers_of(launcher: Started) -> list[int]:
    found = []
    for pid in launcher.descendants():
        with contextlib.suppress(OSError):
            found += [pid] * (Path(f"/proc/{pid}/comm").read_text() == "halyard-pmix\n")
    return found


def results(*launchers: Started) -> list[str]:
    return re.findall(r"(?m)rank \d+: .*", "".join(launcher.out for launcher in launchers))


def with_header(greeting: bytes) -> bytes:
    return struct.pack("iiQ", -1, -1, len(greeting)) + greeting


class ServingPmix(LaunchTest):
    def test_an_open_mpi_program_runs_on_one_host_and_leaves_no_file(self) -> None:
        for use, sums in ("never", [-1, -1]), ("launcher", [6, 6]), ("callback", [2, 4]):
            job = self.run_job(4, *PROGRAM, use, before=["env", f"TMPDIR={self.folder}"])
            self.expect(job, 0)
            self.assertCountEqual(results(job), [f"rank {r}: 4 on its host, MPI 6, Halyard {sums[r % 2]}" for r in range(4)])
            self.assertEqual(list(self.folder.iterdir()), [])

    def test_each_rank_is_told_the_name_that_the_server_has_for_its_host(self) -> None:
        launchers = self.hosts(2, 2, "printenv", "PMIX_HOSTNAME")
        self.expect(launchers, 0)
        self.assertEqual([launcher.out for launcher in launchers], ["host0\n", "host1\n"])

    def test_it_runs_on_several_and_restarts(self) -> None:
        launchers = self.hosts(3, 5, *PROGRAM, "crash", options=["--restarts", 1])
        self.expect(launchers, 0)
        self.assertRegex(launchers[0].err, "rank 4 was killed by SIGKILL.*; restarting")
        self.assertCountEqual(results(*launchers),
                              [f"rank {r}: {2 if r < 4 else 1} on its host, MPI 10, Halyard 10" for r in range(5)])

    def test_each_task_is_a_world_of_its_own(self) -> None:
        launchers = self.hosts(3, 6, *PROGRAM, "launcher", options=["--tasks", 4, "--ranks-per-task", 3])
        self.expect(launchers, 0)
        self.assertCountEqual([re.sub(r"\d on its host, ", "", line) for line in results(*launchers)],
                              [f"rank {r}: MPI 3, Halyard 3" for r in range(3)] * 4)

    def test_a_host_file_starts_it_with_the_callers_options_for_mpi(self) -> None:
        (self.folder / "hosts").write_text("127.0.0.1\n127.0.0.2\n")
        (self.folder / "call").write_text('#!/bin/sh\nshift; env -i sh -c "exec $*"\n')
        (self.folder / "call").chmod(0o755)
        options = ["--hostfile", self.folder / "hosts", "--ssh", self.folder / "call", "--restarts", 1]
        job = self.run_job(4, "sh", "-c", '[ "$OMPI_MCA_pml" ] && exec "$@"', "sh", BINARY, "crash", options=options, before=PROGRAM[:-1])
        self.expect(job, 0)
        self.assertCountEqual(results(job), [f"rank {r}: 2 on its host, MPI 6, Halyard 6" for r in range(4)])

    def test_garbage_does_not_keep_the_ranks_from_starting(self) -> None:
        script = 'echo $PMIX_NAMESPACE $PMIX_SERVER_URI41; until [ -e "$0" ]; do sleep 0.05; done; exec "$@"'
        job = self.run_job(2, "sh", "-c", script, self.stop_file, *PROGRAM, "launcher")
        job.wait_for("tcp4.*\n", 2)
        name, port = re.findall(r"(\S+) .*//127.0.0.1:(\d+)", job.out)[0]
        draws = random.Random(1)
        for size in 0, 1, 15, 16, 17, 100, 900, 5000:
            body = draws.randbytes(size) + name.encode() + bytes(1)
            for greeting in draws.randbytes(size), body, with_header(body), with_header(b"native\0" + body + b"rest")[:-4]:
                self.enterContext(socket.create_connection(("127.0.0.1", int(port)))).sendall(greeting)  # and it stays open
        self.stop_file.touch()
        self.expect(job, 0)
        self.assertCountEqual(results(job), [f"rank {r}: 2 on its host, MPI 1, Halyard 1" for r in range(2)])

    def test_nor_does_a_greeting_with_one_wrong_field(self) -> None:
        script = 'echo $PMIX_NAMESPACE $PMIX_SERVER_URI41; until [ -e "$0" ]; do sleep 0.05; done; exec "$@"'
        job = self.run_job(2, "sh", "-c", script, self.stop_file, *PROGRAM, "launcher")
        job.wait_for("tcp4.*\n", 2)
        name, port = re.findall(r"(\S+) .*//127.0.0.1:(\d+)", job.out)[0]
        fields = [b"native\0", struct.pack("!I", 8), struct.pack("I", os.geteuid()), struct.pack("I", os.getegid()), b"\0",
                  name.encode() + b"\0", bytes(4), b"4.2.2\0", b"v41\0", b"\1", b"hash\0"]
        for at, field in enumerate(fields):
            for wrong in b"", b"x\0", b"\xff" * len(field):
                with socket.create_connection(("127.0.0.1", int(port)), HANG_SECONDS) as call, contextlib.suppress(ConnectionResetError):
                    call.sendall(with_header(b"".join([*fields[:at], wrong, *fields[at + 1:]])))
                    self.assertEqual(call.recv(1), b"", (at, wrong))
        self.stop_file.touch()
        self.expect(job, 0)

    def test_a_script_runs_one_after_another(self) -> None:
        launchers = self.hosts(2, 4, "sh", "-c", '"$@" && "$@"', "sh", *PROGRAM, "never")
        self.expect(launchers, 0)
        self.assertCountEqual(results(*launchers), [f"rank {r}: 2 on its host, MPI 6, Halyard -1" for r in range(4)] * 2)

    def test_a_rank_may_start_mpirun(self) -> None:
        inner = [*OpenMpi.LAUNCHER, "--mca", "orte_tmpdir_base", self.folder, "-n", 3, BINARY, "never"]
        job = self.run_job(2, "sh", "-c", '[ $HALYARD_RANK = 0 ] || exec "$@"', "sh", *inner)
        self.expect(job, 0)
        self.assertCountEqual(results(job), [f"rank {r}: 3 on its host, MPI 3, Halyard -1" for r in range(3)])

    def test_mpi_abort_reaches_every_host(self) -> None:
        for options in [], ["--restarts", 3]:
            launchers = self.hosts(2, 2, *PROGRAM, "abort", options=options)
            self.expect(launchers, 42, "rank 1 aborted")
            self.assertNotIn("restarting", launchers[0].err)

    def test_a_rank_that_never_calls_mpi_init_ends_the_job(self) -> None:
        program = ["sh", "-c", '[ $HALYARD_RANK = 0 ] || exec "$@"', "sh", *PROGRAM, "never"]
        self.expect(self.run_job(2, *program, GRACE="0"), 1, "rank 0 exited while others waited")
        self.expect(self.hosts(2, 2, *program, GRACE="0"), 1, "rank 0 exited while others waited")

    def test_so_does_one_that_never_calls_mpi_finalize(self) -> None:
        self.expect(self.run_job(2, *PROGRAM, "desert", GRACE="0"), 1, "rank 1 exited without finalizing")

    def test_no_restart_follows_if_its_script_has_skipped_a_run(self) -> None:
        script = '[ $HALYARD_RANK = 1 ] || "$@"; "$@"'
        job = self.run_job(2, "sh", "-c", script, "script", *PROGRAM, "launcher", options=["--restarts", 1], GRACE="0")
        self.expect(job, 1, "its script may have skipped a run")
        self.assertNotIn("restarting", job.err)

    def test_ranks_that_a_wrapper_makes_start_alone_are_refused(self) -> None:
        program = [*SHARED_MEMORY_ONLY, "bash", "-c", 'unset OMPI_MCA_schizo PMI_FD ${!PMIX_*}; TMPDIR=$(mktemp -dp "$0") exec "$@"',
                   self.folder, BINARY]
        for use in "callback", "launcher":
            job = self.run_job(2, *program, use)
            self.expect(job, 9)
            self.assertIn("MPI_COMM_WORLD has one rank in place of 2", job.err)
            self.expect(self.run_job(1, *program, use), 0)

    def test_so_are_they_if_mpi_starts_after_halyard_and_the_wrapper_hides_every_word(self) -> None:
        wrapper = 'unset OMPI_MCA_schizo PMI_FD ${!PMIX_*}; TMPDIR=$(mktemp -dp "$0") exec "$@" 2>/dev/null'
        program = [*SHARED_MEMORY_ONLY, "bash", "-c", wrapper, self.folder, BINARY]
        for use in "first", "outside", "before":
            self.expect(self.run_job(2, *program, use), 1, "Open MPI has not found halyard run")
        self.expect(self.run_job(1, *program, "first"), 0)
        self.expect(self.run_job(2, *PROGRAM, "outside"), 0)

    def test_nor_do_they_run_alone_if_there_is_no_port(self) -> None:
        job = self.run_job(2, "bash", "-c", 'unset ${!PMIX_*}; TMPDIR=$0 exec "$@"', self.folder, *PROGRAM, "never")
        self.assertNotEqual(job.wait(), 0, job)
        self.assertEqual(results(job), [])

    def test_the_warning_with_which_open_mpi_5_runs_them_alone_ends_the_job(self) -> None:
        warn = '[ $HALYARD_RANK != 0 ] || echo "No PMIx server was reachable, but a PMI1/2 was detected."'
        for rest in "true", "exec sleep 1000":
            job = self.run_job(2, "sh", "-c", f"{warn} >&2; {rest}", options=["--restarts", 1], GRACE="0")
            self.expect(job, 1, "rank 0: Open MPI has not found halyard run")
            self.assertNotIn("restarting", job.err)
        self.expect(self.run_job(2, "sh", "-c", warn), 0)

    def launcher_without_server(self) -> str:
        (self.folder / "bin").mkdir()
        (self.folder / "lib").symlink_to(Path(HALYARD).parents[1] / "lib")
        return shutil.copy(HALYARD, self.folder / "bin")

    def run_with_first_server_given(self, name: str) -> Started:
        """The signal comes before the server has answered its launcher."""
        server = self.folder / "libexec/halyard-pmix"
        server.parent.mkdir()
        real = Path(HALYARD).parents[1] / "libexec/halyard-pmix"
        server.write_text(f'#!/bin/sh\nmkdir "$0.once" && kill -{name} $$\nexec "{real}" "$@"\n')
        server.chmod(0o755)
        job = self.start(["env", f"TMPDIR={self.folder}", self.launcher_without_server(), "run", "-n", 2, "--restarts", 1, "--",
                          *PROGRAM, "launcher"])
        self.expect(job, 0)
        self.assertCountEqual(results(job), [f"rank {r}: 2 on its host, MPI 1, Halyard 1" for r in range(2)])
        return job

    def test_a_server_that_is_killed_in_the_first_start_costs_a_restart(self) -> None:
        self.assertRegex(self.run_with_first_server_given("KILL").err, "lost its PMIx server.*; restarting")

    def test_one_that_is_stopped_there_costs_nothing(self) -> None:
        self.assertNotIn("restarting", self.run_with_first_server_given("STOP").err)

    def test_nor_does_one_that_is_stopped_later(self) -> None:
        script = '"$@"; until [ -e "$0" ]; do sleep 0.05; done; exec "$@"'
        job = self.run_job(2, "sh", "-c", script, self.stop_file, *PROGRAM, "never")
        job.wait_for("on its host", 2)
        [server] = servers_of(job)
        os.kill(server, signal.SIGSTOP)
        self.stop_file.touch()
        self.expect(job, 0)
        self.assertCountEqual(results(job), [f"rank {r}: 2 on its host, MPI 1, Halyard -1" for r in range(2)] * 2)

    def test_one_that_a_debugger_holds_costs_a_restart(self) -> None:
        script = '"$@"; until [ -e "$0" ]; do sleep 0.05; done; exec "$@"'
        job = self.run_job(2, "sh", "-c", script, self.stop_file, *PROGRAM, "never", options=["--restarts", 1], STARTUP_TIMEOUT="8s")
        job.wait_for("on its host", 2)
        [server] = servers_of(job)
        ptrace, seize, interrupt, detach = ctypes.CDLL(None).ptrace, 0x4206, 0x4207, 17
        threads = list(map(int, os.listdir(f"/proc/{server}/task")))
        for thread in threads:
            if ptrace(seize, thread, None, None) or ptrace(interrupt, thread, None, None):
                self.skipTest("ptrace is not allowed")
        self.stop_file.touch()
        job.wait()
        for thread in threads:
            ptrace(detach, thread, None, None)
        self.expect(job, 0)
        self.assertRegex(job.err, "halyard-pmix has not answered.*; restarting")

    def test_a_server_that_cannot_start_fails_only_a_program_that_needs_it(self) -> None:
        moved = self.launcher_without_server()
        for command, reason in ([moved], "libexec/halyard-pmix"), (["env", f"TMPDIR={self.folder}/none", HALYARD], "No such file"):
            self.expect(self.start([*command, "run", "-n", 2, "--", "true"]), 0)
            job = self.start([*command, "run", "-n", 2, "--restarts", 3, "--", *PROGRAM, "never"], GRACE="0")
            self.expect(job, 1, f"needs a PMIx server.*{reason}")
            self.assertNotIn("restarting", job.err)

    def test_a_server_that_is_killed_costs_a_restart(self) -> None:
        job = self.run_job(2, *PROGRAM, "pause", options=["--restarts", 1], before=["env", f"TMPDIR={self.folder}"])
        job.wait_for("pausing", 2)
        [server] = servers_of(job)
        os.kill(server, signal.SIGKILL)
        self.expect(job, 0)
        self.assertCountEqual(results(job), [f"rank {r}: 2 on its host, MPI 1, Halyard 1" for r in range(2)])


class PmixPort(LaunchTest):
    """Calls to the port of a job that does not use PMIx."""

    def setUp(self) -> None:
        super().setUp()
        script = 'echo $PMIX_NAMESPACE $PMIX_SERVER_URI41; until [ -e "$0" ]; do sleep 0.05; done'
        self.job = self.run_job(2, "sh", "-c", script, self.stop_file, before=["env", f"TMPDIR={self.folder}"])
        self.job.wait_for("tcp4.*\n", 2)
        self.name, port = re.findall(r"(\S+) .*//127.0.0.1:(\d+)", self.job.out)[0]
        self.address = "127.0.0.1", int(port)

    def tearDown(self) -> None:
        self.stop_file.touch()
        self.expect(self.job, 0)

    def call(self, name: str | None, user: int = os.geteuid()) -> socket.socket:
        own = os.geteuid()
        os.seteuid(user)
        caller = self.enterContext(socket.socket())
        os.seteuid(own)
        caller.settimeout(HANG_SECONDS)
        caller.connect(self.address)
        if name:  # as a client greets, with a rank that the job lacks
            credential = struct.pack("!I", 8) + struct.pack("II", own, os.getegid())
            caller.sendall(with_header(b"native\0%b\0%b\0%b4.2.2\0v41\0\1hash\0" % (credential, name.encode(), struct.pack("!I", 9))))
        return caller

    def assert_turned_away(self, caller: socket.socket) -> None:
        with contextlib.suppress(ConnectionResetError):
            self.assertEqual(caller.recv(1), b"")
        self.assertEqual(servers_of(self.job), [])

    def test_a_caller_must_name_the_job(self) -> None:
        self.assert_turned_away(self.call("halyard-0123456789abcdef"))

    def test_silent_callers_make_way(self) -> None:
        self.assert_turned_away([self.call(None) for _ in range(50)][30])

    @unittest.skipUnless(os.geteuid() == 0, "it takes root to be another user")
    def test_another_user_is_turned_away_though_it_knows_the_name(self) -> None:
        self.assert_turned_away(self.call(self.name, NOBODY))
        self.call(self.name).recv(1)
        self.assertEqual(len(servers_of(self.job)), 1, "the same call starts a server, if it is this user's")


if __name__ == "__main__":
    unittest.main()
