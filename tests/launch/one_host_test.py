import fcntl
import os
import pty
import re
import select
import signal
import subprocess
import termios
import time
import unittest
from pathlib import Path

from harness import send_signal, test_program
from launching import HALYARD, MEMBER, HANG_SECONDS, LaunchTest, until


class Running(LaunchTest):
    def test_each_rank_learns_its_place(self):
        job = self.run_job(5, MEMBER)
        self.expect(job, 0)
        self.assertCountEqual(job.out.splitlines(), [f"rank {r} of 5 on host 0, incarnation 0" for r in range(5)])
        self.assertEqual(job.err, "")

    def test_a_script_can_run_one_program_after_another(self):
        job = self.run_job(3, "sh", "-c", f"{MEMBER} && {MEMBER}", options=["--restarts", 1])
        self.expect(job, 0)
        self.assertEqual(job.out.count("incarnation 0"), 6)

    def test_arguments_arrive_unchanged(self):
        job = self.run_job(1, "printf", "<%s>", "[a,b]", "", "--", "-n", "info")
        self.expect(job, 0)
        self.assertEqual(job.out, "<[a,b]><><--><-n><info>")

    def test_lines_written_in_pieces_come_out_whole(self):
        writer = ("import os\nline = os.environ['HALYARD_RANK'].encode() * 1000\n"
                  "for n in range(1, 101):\n for _ in range(n): os.write(1, line)\n os.write(1, b'\\n')\n"
                  "os.write(1, b'no newline')")
        job = self.run_job(4, "python3", "-c", writer)
        self.expect(job, 0)
        expected = [str(rank) * 1000 * n for rank in range(4) for n in range(1, 101)] + ["no newline"] * 4
        self.assertTrue(sorted(job.out.splitlines()) == sorted(expected))

    def test_only_rank_0_reads_the_input(self):
        job = self.run_job(3, "sh", "-c", 'echo "$HALYARD_RANK:$(cat)"', streams={"stdin": subprocess.PIPE})
        job.process.communicate(b"hello")
        self.assertCountEqual(job.out.split(), ["0:hello", "1:", "2:"])

    def test_a_terminal_reaches_rank_0_and_its_ctrl_c_ends_the_job(self):
        ours, theirs = pty.openpty()
        streams = {"stdin": theirs, "stdout": theirs, "start_new_session": True,
                   "preexec_fn": lambda: fcntl.ioctl(0, termios.TIOCSCTTY, 0)}
        job = self.run_job(1, "sed", "s/ping/pong/", streams=streams)  # which flushes each line only to a terminal
        os.write(ours, b"ping\n")
        seen = b""
        while b"pong" not in seen:
            self.assertTrue(select.select([ours], [], [], HANG_SECONDS)[0], job)
            seen += os.read(ours, 100)
        os.write(ours, b"\x03")
        self.expect(job, 130, "SIGINT")
        os.close(ours)
        os.close(theirs)

    def test_ranks_get_the_soft_limit_back_and_none_of_the_launchers_descriptors(self):
        job = self.run_job(100, "sh", "-c", "echo limit $(ulimit -Sn); exec ls /proc/self/fd",
                           before=["prlimit", "--nofile=64:"])
        self.expect(job, 0)
        self.assertEqual(job.out.count("limit 64\n"), 100)
        self.assertEqual(len(re.findall(r"(?m)^\d+$", job.out)), 100 * 6)  # three standard, two sockets, and ls's own

    def test_bound_ranks_have_different_cores(self):
        if len(os.sched_getaffinity(0)) < 2:
            self.skipTest("one core")
        job = self.run_job(2, "python3", "-c", "import os; print(*os.sched_getaffinity(0))", options=["--bind"])
        self.expect(job, 0)
        first, second = (set(line.split()) for line in job.out.splitlines())
        self.assertFalse(first & second)

    def test_a_job_on_one_host_listens_only_on_loopback(self):
        job = self.run_job(2, MEMBER, "steps", self.stop_file, INTERFACES="0.0.0.0/0")
        job.wait_for("is stepping", 2)
        held = {os.path.basename(os.path.realpath(entry)) for pid in [job.process.pid, *job.descendants()]
                for entry in Path(f"/proc/{pid}/fd").iterdir()}
        rows = [row.split() for kind in ("tcp", "udp") for row in Path("/proc/net", kind).read_text().splitlines()]
        addresses = {row[1].split(":")[0] for row in rows if f"socket:[{row[9]}]" in held}
        self.assertEqual(addresses, {"0100007F"})

    def test_an_unknown_variable_is_ignored_and_a_near_miss_draws_one_warning(self):
        self.stop_file.touch()
        for wrapper, settings in ([], {"IMPAIRE": "x"}), (["env", "HALYARD_IMPAIRE=x"], {}):
            job = self.run_job(3, *wrapper, MEMBER, "steps", self.stop_file, ROOT="/opt", DIR="/opt", VERSION="1", **settings)
            self.expect(job, 0)
            self.assertRegex(job.err, r"\Ahalyard: warning: HALYARD_IMPAIRE .* did you mean HALYARD_IMPAIR\?\n\Z")

    def test_mistakes_are_caught_before_anything_starts(self):
        touch = ["touch", self.stop_file]
        self.expect(self.run_job(2, *touch, GRACE="soon"), 1, "HALYARD_GRACE")
        self.expect(self.run_job(0, *touch), 1, "-n must be")
        self.expect(self.run_job(500, *touch, before=["prlimit", "--nofile=1000"]), 1, "raise ulimit -Hn")
        self.expect(self.run_job(2, "no-such-program"), 1, "cannot find no-such-program")
        self.expect(self.run_job(2, "script.py"), 1, "try python3 script.py")
        self.expect(self.run_job(30, self.folder), 1, "rank 0: cannot start")
        self.expect(self.host(2, 2, 2, *touch), 1, "--host-index must be")
        self.expect(self.host(0, 3, 2, *touch), 1, "--hosts must be")
        self.expect(self.host(0, 2, 2, *touch, rendezvous="nowhere"), 1, "not ADDR:PORT")
        self.expect(self.host(0, 2, 2, *touch, SECRET=""), 1, "needs a secret: make one with")
        self.expect(self.host(0, 2, 2, *touch, SECRET="4711", STARTUP_TIMEOUT="1s"), 1, "16 characters.*make one with")
        self.expect(self.host(0, 2, 2, *touch, INTERFACES="nothing0"), 1, "no interface")
        self.assertFalse(self.stop_file.exists())

    def test_every_subcommand_has_an_example(self):
        listing = re.split("Subcommands:|SUBCOMMANDS:", subprocess.check_output([HALYARD, "--help"], text=True))[1]
        for name in re.findall(r"(?m)^  (\w+)", listing):
            self.assertIn(f"halyard {name}", subprocess.check_output([HALYARD, name, "--help"], text=True)
                          .partition("Example")[2])

    def test_a_missing_subcommand_gets_the_list_and_a_misspelt_one_the_near_match(self):
        bare = self.start([HALYARD])
        self.expect(bare, 2)
        self.assertIn("Run a program as a job", bare.err)
        self.expect(self.start([HALYARD, "rnu"]), 2, "did you mean run")
        self.expect(self.start([HALYARD, "bench", "hallo", "-n", "2"]), 2, "did you mean halo")

    def test_info_lists_the_settings_and_hides_the_secret(self):
        info = self.start([HALYARD, "info"], SECRET=self.secret)
        self.expect(info, 0)
        for expected in "127.0.0.1", "HALYARD_GRACE  (default 10s)", "retransmits":
            self.assertIn(expected, info.out)
        self.assertNotIn(self.secret, info.out)


class Ending(LaunchTest):
    WITH_CHILDREN = ("sh", "-c", "sleep 1000 & echo ready; wait")

    def test_the_first_failure_is_named_and_not_its_echoes(self):
        job = self.run_job(8, MEMBER, "fragile")
        job.wait_for("is stepping", 8)
        job.signal_rank(5, signal.SIGKILL)
        self.expect(job, 137, "rank 5 was killed by SIGKILL")
        self.assertEqual(job.err.count("peer failed: rank 5"), 7, job)

    def test_the_first_failure_is_named_even_if_its_echoes_are_reaped_first(self):
        job = self.run_job(4, MEMBER, "fragile")
        job.wait_for("is stepping", 4)
        job.process.send_signal(signal.SIGSTOP)
        job.signal_rank(3, signal.SIGKILL)
        until(lambda: not any(job.pids_of(rank) for rank in range(4)), "the echoes")
        job.process.send_signal(signal.SIGCONT)
        self.expect(job, 137, "rank 3 was killed by SIGKILL")

    def test_survivors_get_their_grace_and_then_even_the_paused_are_ended(self):
        job = self.run_job(4, MEMBER, "stubborn", GRACE="2s")
        job.wait_for("is stepping", 4)
        paused = time.monotonic()
        job.signal_rank(2, signal.SIGSTOP)
        self.expect(job, 1, "rank 2 went silent")
        self.assertGreater(time.monotonic() - paused, 3.5)

    def test_a_rank_that_exits_before_it_joins_fails_the_start_up_of_the_rest(self):
        for status, expected in (0, 1), (4, 4):
            job = self.run_job(3, "sh", "-c", f"[ $HALYARD_RANK = 1 ] && exit {status}; exec {MEMBER}")
            self.expect(job, expected, "rank 1 exited")
            self.assertEqual(job.err.count("peer failed: rank 1"), 2, job)

    def test_a_rank_that_exits_when_the_rest_already_wait_fails_their_start_up(self):
        job = self.run_job(3, "sh", "-c", f"[ $HALYARD_RANK = 1 ] && exec sleep 1; exec {MEMBER}")
        self.expect(job, 1, "rank 1 exited while others waited for it")
        self.assertEqual(job.err.count("peer failed: rank 1"), 2, job)

    def test_a_rank_that_never_joins_is_named(self):
        job = self.run_job(3, "sh", "-c", f"[ $HALYARD_RANK = 2 ] && exec sleep 1000; exec {MEMBER}",
                           STARTUP_TIMEOUT="3s", GRACE="0")
        self.expect(job, 9)
        self.assertIn("rank 2 did not call halyard_init", job.err)

    def test_a_rank_that_deserts_is_blamed_for_what_follows(self):
        self.expect(self.run_job(3, MEMBER, "desert"), 9, "rank 2 exited early")

    def test_a_wrapper_cannot_hide_that_its_rank_died(self):
        for mode, account in ("crash", "died"), ("give-up", "exited with status 3"):
            job = self.run_job(2, "sh", "-c", f"{MEMBER} {mode} | cat")
            self.expect(job, 1 if mode == "crash" else 3, f"rank 1 {account}.*though its wrapper exited with status 0")
        self.expect(self.run_job(2, "sh", "-c", f"{MEMBER} no-finalize | cat"), 0)

    def test_abort_sets_the_status(self):
        for status, expected in (0, 0), (42, 42), (256, 1):
            self.expect(self.run_job(3, MEMBER, "abort", status, GRACE="1000s"), expected)

    def test_ctrl_c_is_passed_on(self):
        job = self.run_job(3, "sh", "-c", "trap 'echo caught; exit' INT; sleep 1000 & echo ready; wait")
        job.wait_for("ready", 3)
        job.process.send_signal(signal.SIGINT)
        self.expect(job, 130)
        self.assertEqual(job.out.count("caught"), 3)

    def test_ranks_that_ignore_a_signal_are_ended(self):
        job = self.run_job(2, "sh", "-c", "trap '' TERM; echo ready; sleep 1000", GRACE="100ms")
        job.wait_for("ready", 2)
        job.process.terminate()
        self.expect(job, 143)

    def test_nothing_outlives_a_killed_launcher(self):
        job = self.run_job(3, *self.WITH_CHILDREN)
        job.wait_for("ready", 3)
        for pid in job.pids_of(1):
            os.kill(pid, signal.SIGSTOP)
        job.process.kill()
        self.expect(job, -signal.SIGKILL)

    def test_nothing_outlives_its_rank(self):
        self.expect(self.run_job(3, "sh", "-c", "sleep 1000 &"), 0)

    def test_the_job_ends_when_its_reader_leaves(self):
        job = self.run_job(2, "yes", streams={"stdout": subprocess.PIPE})
        job.process.stdout.close()
        self.expect(job, 141)

    def test_so_it_does_if_only_the_last_words_meet_no_reader(self):
        for _ in range(10):
            job = self.run_job(1, "sh", "-c", f"until [ -e {self.stop_file} ]; do sleep 0.01; done; printf result",
                               streams={"stdout": subprocess.PIPE})
            job.process.stdout.close()
            self.stop_file.touch()
            self.expect(job, 141)
            self.stop_file.unlink()

    def test_an_event_log_that_may_not_grow_stops_nothing(self):
        with open(self.folder / "events", "wb") as events:
            events.truncate(1 << 40)
        limited = "prlimit", f"--fsize={1 << 40}"
        self.expect(self.run_job(2, "true", options=["--event-log", self.folder / "events"], before=limited), 0)

    def test_output_that_could_not_be_written_is_a_failure(self):
        job = self.run_job(2, "echo", "lost", streams={"stdout": self.full_file()})
        self.expect(job, 1, "some output was lost: Operation not permitted")

    def test_a_reader_that_is_stuck_does_not_keep_a_failure_from_ending_the_job(self):
        script = f"[ $HALYARD_RANK = 0 ] && exec yes; touch {self.stop_file}; sleep 1; exit 3"
        job = self.run_job(2, "sh", "-c", script, streams={"stdout": subprocess.PIPE}, GRACE="0")
        until(lambda: self.stop_file.exists() and not job.pids_of(0) and not job.pids_of(1), "the ranks to end")
        self.assertLess(len(job.process.communicate()[0]), 10 << 20)
        self.expect(job, 3, "rank 1 exited with status 3")


class CloseSignals(LaunchTest):
    def test_the_launcher_still_hears_of_an_exit(self):
        jobs = [self.run_job(1, "sh", "-c", f"echo waiting; until [ -e {self.stop_file} ]; do sleep 0.1; done") for _ in range(12)]
        for job in jobs:
            job.wait_for("waiting")
            for pair in range(50_000):
                os.kill(job.process.pid, signal.SIGCHLD)
                os.kill(job.process.pid, signal.SIGPIPE)
                for _ in range(pair % 200):  # so that the next lands at every point of their handling
                    pass
        self.stop_file.touch()
        self.expect(jobs, 0)

    def test_a_launcher_that_is_exiting_does_not_die_of_a_notice(self):
        for _ in range(10):
            job = self.run_job(1, "sh", "-c", "echo waiting; exec sleep 100")
            job.wait_for("waiting")
            while not job.exited:
                os.kill(job.process.pid, signal.SIGTERM)
            self.expect(job, 128 + signal.SIGTERM)


class Restarting(LaunchTest):
    def stepping(self, restarts, *wrapper):
        job = self.run_job(4, *wrapper, MEMBER, "steps", self.stop_file, options=["--restarts", restarts], GRACE="0")
        job.wait_for("is stepping", 4)
        return job

    def finishes(self, job):
        self.stop_file.touch()
        self.expect(job, 0)

    def test_a_killed_rank_is_replaced_until_the_restarts_run_out(self):
        job = self.stepping(2)
        for incarnation in 1, 2:
            job.signal_rank(1, signal.SIGKILL)
            job.wait_for(f"rank 1 of 4 on host 0, incarnation {incarnation}")
            job.wait_for("is stepping", 4 * (incarnation + 1))
        job.signal_rank(3, signal.SIGKILL)
        self.expect(job, 137, "rank 3 was killed by SIGKILL.*, and no restarts are left")

    def test_a_paused_rank_is_killed_and_replaced(self):
        job = self.stepping(1)
        job.signal_rank(0, signal.SIGSTOP)
        job.wait_for("is stepping", 8)
        self.finishes(job)

    def test_a_rank_inside_a_wrapper_is_replaced(self):
        job = self.stepping(2, "sh", "-c", 'setsid "$@"; sleep 1000', "wrapper")
        for round, blow in enumerate((signal.SIGKILL, signal.SIGSTOP)):
            before = set(job.pids_of(2))
            job.signal_rank(2, blow)
            job.wait_for("is stepping", 4 * (round + 2))
            self.assertFalse(before & set(job.pids_of(2)))
        job.process.terminate()
        self.expect(job, 143)

    def test_a_wrappers_next_command_is_not_taken_for_the_replacement(self):
        job = self.stepping(1, "sh", "-c", f'"$@"; [ -e {self.stop_file} ] || "$@" | sed -u "s/^/the next: /"', "wrapper")
        os.kill(next(pid for pid in job.pids_of(2) if Path(f"/proc/{pid}/exe").resolve() == Path(MEMBER).resolve()), signal.SIGKILL)
        job.wait_for("rank 2 died inside its wrapper.*; restarting")
        job.wait_for("is stepping", 8)
        self.finishes(job)
        self.assertNotIn("the next: ", job.out)

    def test_all_the_ranks_can_be_replaced_at_once(self):
        job = self.stepping(4)
        pids = [pid for rank in range(4) for pid in job.pids_of(rank)]
        for blow in signal.SIGSTOP, signal.SIGKILL:
            send_signal(pids, blow)
        job.wait_for("is stepping", 8)
        self.finishes(job)

    def test_a_rank_that_is_paused_before_the_ranks_have_met_is_replaced(self):
        pause = f"[ $HALYARD_RANK = 1 ] && mkdir {self.folder / 'first'} && kill -STOP $$"
        job = self.stepping(1, "sh", "-c", f'{pause}; exec "$@"', "wrapper")
        self.assertEqual(re.findall(r"rank (\d) .*restarting", job.err), ["1"], job)
        self.finishes(job)

    def test_so_is_one_that_uses_mpi(self):
        ask = 'echo "cmd=$1" >&$PMI_FD && read -r <&$PMI_FD'
        script = f'ask() {{ {ask}; }}; ask "init pmi_version=1"; mkdir {self.stop_file} && kill -STOP $$; ask finalize'
        job = self.run_job(1, "bash", "-c", script, options=["--restarts", 1])
        self.expect(job, 0)
        self.assertRegex(job.err, "rank 0 was paused for too long.*; restarting")

    def test_nor_is_the_next_command_after_one_that_left_its_checkpoints_with_status_0(self):
        workload = f"{test_program('checkpoint_moves_workload')} stop={self.stop_file} quit={self.folder / 'quit'}"
        wrapper = f'{workload}; [ -e {self.stop_file} ] || {workload} | sed -u "s/^/the next: /"'
        job = self.run_job(3, "sh", "-c", wrapper, options=["--restarts", 1])
        job.wait_for("saved", 6)
        (self.folder / "quit").touch()
        job.wait_for(r"\d restored [1-9]", 3)
        self.finishes(job)
        self.assertNotIn("the next: ", job.out)

    def test_a_replacement_that_is_paused_before_it_joins_is_replaced(self):
        first, second = self.folder / "first", self.folder / "second"
        pause = f"[ $HALYARD_RANK = 1 ] && ! mkdir {first} && mkdir {second} && kill -STOP $$"
        job = self.stepping(2, "sh", "-c", f'{pause}; exec "$@"', "wrapper")
        job.signal_rank(1, signal.SIGKILL)
        job.wait_for("is stepping", 8)
        self.assertRegex(job.err, r"rank 1 was paused for too long.*; restarting every rank \(2 of 2\)")
        self.finishes(job)

    def test_a_paused_rank_is_replaced_though_all_who_could_judge_it_have_exited(self):
        job = self.stepping(4)
        for rank in range(4):
            job.signal_rank(rank, signal.SIGSTOP)
        send_signal([pid for rank in (1, 2, 3) for pid in job.pids_of(rank)], signal.SIGKILL)
        job.wait_for("rank 0 of 4 on host 0, incarnation 1")
        self.finishes(job)

    def test_a_rank_that_fails_before_it_joins_starts_afresh(self):
        script = f"[ $HALYARD_RANK = 1 ] && mkdir {self.stop_file} 2>/dev/null && exit 1; exec {MEMBER}"
        job = self.run_job(3, "sh", "-c", script, options=["--restarts", 1])
        self.expect(job, 0)
        self.assertEqual(job.out.count("incarnation 0"), 3)

    def test_a_rank_that_exits_with_0_is_replaced_once_the_others_wait_for_it(self):
        job = self.run_job(4, MEMBER, "desert-once", self.stop_file, options=["--restarts", 1])
        job.wait_for("is stepping", 4)
        self.assertRegex(job.err, r"rank 3 exited without finalizing.*; restarting every rank \(1 of 1\)")
        self.finishes(job)

    def test_a_program_whose_ranks_all_exit_with_0_and_do_not_finalize_runs_once(self):
        for wrapper in [], ["sh", "-c", '"$@" | cat', "wrapper"]:
            job = self.run_job(4, *wrapper, MEMBER, "no-finalize", options=["--restarts", 8])
            self.expect(job, 0)
            self.assertEqual(job.out.count("incarnation"), 4, job)

    def test_starts_that_fail_in_init_are_tried_again(self):
        down = self.folder / "down"
        job = self.stepping(100, "sh", "-c", f'[ -e {down} ] && export HALYARD_INTERFACES=nothing0; exec "$@"', "wrapper")
        down.touch()
        job.signal_rank(1, signal.SIGKILL)
        job.wait_for("no interface that is up", 4)
        down.unlink()
        job.wait_for("is stepping", 8)
        self.finishes(job)

    def test_each_start_that_fails_uses_just_one_restart(self) -> None:
        script = f'echo >>{self.folder}/$HALYARD_RANK; [ $(wc -l <{self.folder}/$HALYARD_RANK) = 2 ] && export HALYARD_INTERFACES=nothing0'
        job = self.stepping(2, "sh", "-c", f'[ $HALYARD_RANK != 1 ] || {{ {script}; }}; exec "$@"', "wrapper")
        job.signal_rank(1, signal.SIGKILL)
        job.wait_for("is stepping", 8)
        self.finishes(job)
        self.assertIn("(2 of 2)", job.err)

    def test_a_program_that_can_no_longer_start_ends_the_job_and_the_first_failure_is_named(self):
        broken = self.folder / "broken"
        job = self.run_job(2, "sh", "-c", f'[ -e {broken} ] && exit 5; exec {MEMBER} steps {self.stop_file}',
                           options=["--restarts", 20], STARTUP_TIMEOUT="6s", GRACE="0")
        job.wait_for("is stepping", 2)
        broken.touch()
        job.signal_rank(1, signal.SIGKILL)
        self.expect(job, 5, "exited with status 5.*, and no restarts are left")
        self.assertRegex(job.err, r"rank 1 was killed by SIGKILL.*\(1 of 20\)")

    def test_the_other_ranks_are_told_when_the_restarts_have_run_out(self):
        script = f'mkdir {self.folder}/$HALYARD_RANK 2>/dev/null && exec {MEMBER} steps {self.stop_file}'
        job = self.run_job(3, "sh", "-c", f"{script}; exec {MEMBER} crash-again", options=["--restarts", 1], GRACE="600s",
                           STARTUP_TIMEOUT="600s")
        job.wait_for("is stepping", 3)
        job.signal_rank(1, signal.SIGKILL)
        self.expect(job, 137, "rank 1 was killed by SIGKILL.*, and no restarts are left")
        for rank in 0, 2:
            self.assertEqual(job.err.count(f"rank {rank}: peer failed: rank 1"), 2, job)

    def test_groups_within_the_world_do_not_keep_a_job_alive_that_is_out_of_restarts(self):
        job = self.run_job(3, MEMBER, "nested", options=["--restarts", 1], GRACE="0")
        job.wait_for("is stepping", 3)
        job.signal_rank(1, signal.SIGKILL)
        self.expect(job, 137, "rank 1 was killed by SIGKILL.*, and no restarts are left")

    def test_a_wrappers_second_program_is_not_blamed_for_the_exit_of_its_first(self):
        go, in_init = self.folder / "go", self.folder / "in-init"
        second = f"HALYARD_INTERFACES=nothing0 {MEMBER} init-fails {go} {in_init}"
        job = self.run_job(1, "sh", "-c", f"{MEMBER} steps {self.stop_file} && {second}; exit")
        job.wait_for("is stepping")
        job.process.send_signal(signal.SIGSTOP)  # so that it hears of the exit only once the second program has begun
        self.stop_file.touch()
        until(in_init.exists, "the second program")
        job.process.send_signal(signal.SIGCONT)
        job.wait_for("no interface")
        go.touch()
        self.expect(job, 0)

    def test_a_rank_that_has_finalized_is_not_replaced(self):
        job = self.run_job(2, "sh", "-c", f"{MEMBER}; exit 7", options=["--restarts", 5])
        self.expect(job, 7)
        self.assertNotIn("restarting", job.err)

    def test_unless_it_is_killed_before_it_has_written_its_result(self):
        job = self.run_job(2, "sh", "-c", f"{MEMBER} || exit; mkdir {self.stop_file} 2>/dev/null && kill -KILL $$; echo result",
                           options=["--restarts", 1])
        self.expect(job, 0)
        self.assertEqual(job.out.count("incarnation 1"), 2, job)


if __name__ == "__main__":
    unittest.main()
