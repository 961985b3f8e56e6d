"""Status 0 means that every rank did its work, every launcher gives the same status, and none waits for ever."""
import contextlib
import hashlib
import os
import re
import signal
import socket
import subprocess
import sys
import time
import unittest
from pathlib import Path

from launching import HALYARD, MEMBER, PROGRAMS, LaunchTest, Started, until

BATCH_SCRIPT = Path(__file__).resolve().parents[2] / "packaging/slurm/job.sbatch"
RESTARTS = ["--restarts", 5]


class EndingsTest(LaunchTest):
    def stepping(self, launchers, times=1):
        for launcher in launchers:
            launcher.wait_for("is stepping", times)
        return launchers

    def drain(self, host):
        self.expect(self.start([HALYARD, "drain", host], SECRET=self.secret), 0)

    def waiting_spare(self, *arguments, **keywords):
        spare = self.spare(*arguments, **keywords)
        spare.wait_for("waits as a spare")
        return spare


class Statuses(EndingsTest):
    def lose_a_host_that_is_writing_the_result(self, lost, options):
        script = f'{MEMBER}; echo finalized; [ $HALYARD_RANK != {lost} ] || exec sleep 1000'
        launchers = self.hosts(3, 3, "sh", "-c", script, options=options)
        for launcher in launchers:
            launcher.wait_for("finalized")
        launchers.pop(lost).crash()
        self.expect(launchers, 1, f"lost host.* {lost}")

    def test_a_host_that_is_lost_after_finalize_fails_the_job(self):
        self.lose_a_host_that_is_writing_the_result(2, [])

    def test_so_does_the_one_that_serves_the_rendezvous(self):
        self.lose_a_host_that_is_writing_the_result(0, [])

    def test_with_restarts_the_job_runs_again_and_writes_the_result(self):
        for lost, mode in (0, "hello"), (2, "no-finalize"):
            script = f'{MEMBER} {mode} || exit; [ $HALYARD_RANK = {lost} ] && mkdir {self.folder / mode} && exec sleep 1000; echo result $HALYARD_RANK'
            launchers = self.hosts(3, 3, "sh", "-c", script, options=RESTARTS)
            until(lambda: (self.folder / mode).exists() and sum("result" in each.out for each in launchers) == 2, "the other results")
            launchers.pop(lost).crash()
            self.expect(launchers, 0)
            self.assertIn(f"result {lost}", "".join(launcher.out for launcher in launchers))

    def test_launchers_of_a_second_job_that_never_ran_do_not_share_the_firsts_success(self):
        first = self.stepping(self.hosts(2, 2, MEMBER, "steps", self.stop_file, options=RESTARTS))
        second = self.hosts(2, 2, MEMBER, "steps", self.stop_file, options=RESTARTS)
        for launcher in second:
            launcher.wait_for("waits as a spare")
        self.stop_file.touch()
        self.expect(first, 0)
        self.expect(second, 1, "already running")

    def test_an_idle_spare_has_the_status_of_a_job_that_runs_out_of_restarts_as_a_host_goes(self):
        job = 4, 12, MEMBER, "groups", self.stop_file
        keywords = {"options": ["--restarts", 1], "GRACE": "0", "STARTUP_TIMEOUT": "10s"}
        launchers = self.stepping(self.hosts(*job, **keywords), 3)
        spares = [self.waiting_spare(*job, **keywords) for _ in range(2)]
        launchers[1].signal_rank(3, signal.SIGKILL)
        self.stepping(launchers, 6).pop(1).crash()
        self.expect([*launchers, *spares], 1, "lost host 1, and no restarts are left")

    def test_a_rank_whose_finalize_only_its_launcher_has_heard_of_costs_at_most_a_restart(self):
        self.expect(self.hosts(3, 3, PROGRAMS / "launch_unheard_leaver", options=RESTARTS, STARTUP_TIMEOUT="1000s"), 0)

    def test_output_that_a_drained_host_has_lost_fails_the_job(self):
        job = 3, 3, MEMBER, "steps", self.stop_file
        drained = self.host(1, *job, options=RESTARTS, streams={"stdout": self.full_file()})
        launchers = self.stepping([self.host(index, *job, options=RESTARTS) for index in (0, 2)])
        launchers.append(self.waiting_spare(*job, options=RESTARTS))
        self.drain(1)
        self.expect(drained, 1, "some output was lost")
        launchers[-1].wait_for("is stepping")
        self.stop_file.touch()
        self.expect(launchers, 1, "some output was lost")

    def test_a_wrapped_rank_that_calls_underscore_exit_with_0_has_not_died(self):
        # The wrapper leaves it unreaped until it has gone itself, so that any kernel still has the status.
        wrapper = f"import os, time; os.waitid(os.P_PID, os.spawnl(os.P_NOWAIT, '{MEMBER}', 'member', 'quick-exit'), os.WEXITED | os.WNOWAIT); time.sleep(2)"
        self.expect(self.run_job(1, sys.executable, "-c", wrapper), 0)


class Patience(EndingsTest):
    def test_a_silence_that_the_failure_timeout_allows_does_not_fail_a_job_that_ends_during_it(self):
        """The hub gives a caller up after 30 s, and a caller the hub after 20 s."""
        jobs = []
        for timeout, silent, program in ("300s", 2, MEMBER), ("off", 2, MEMBER), ("300s", 0, "true"), ("off", 0, "true"):
            self.port = self.reserve_port()
            script = f"{program}; echo working; until [ $HALYARD_RANK != {silent} -o -e {self.stop_file} ]; do sleep 0.05; done"
            launchers = [self.host(0, 3, 3, "sh", "-c", script, FAILURE_TIMEOUT=timeout)]
            self.listening()
            launchers += [self.host(index, 3, 3, "sh", "-c", script, FAILURE_TIMEOUT=timeout) for index in (1, 2)]
            for launcher in launchers:
                launcher.wait_for("working")
            launchers[silent].process.send_signal(signal.SIGSTOP)
            jobs += launchers
        time.sleep(35)
        self.stop_file.touch()
        for launcher in jobs:
            launcher.process.send_signal(signal.SIGCONT)
        self.expect(jobs, 0)

    def test_a_launcher_that_exits_is_not_waited_for(self):
        launchers = self.hosts(2, 2, "sh", "-c", f"{MEMBER}; echo working; [ $HALYARD_RANK = 0 ] || exec sleep 1000",
                               FAILURE_TIMEOUT="off")
        launchers[1].wait_for("working")
        launchers.pop().crash()
        self.expect(launchers, 1, "lost host 1")

    def test_a_signal_is_no_better_account_of_a_rank_that_went_silent_before_it(self):
        launchers = self.stepping(self.hosts(3, 3, MEMBER, "stubborn", GRACE="1000s"))
        launchers.pop().signal_all(signal.SIGSTOP)
        for launcher in launchers:
            launcher.wait_for("the other ranks have")
        launchers[0].process.send_signal(signal.SIGINT)
        self.expect(launchers, 1, "rank 2")


class StartUp(EndingsTest):
    """Rank 1 calls halyard_init only once a file exists."""

    def start_job(self, *options, timeout="1000s"):
        self.gate = self.folder / "gate"
        self.job = 3, 3, "sh", "-c", f"""
            echo started; until [ $HALYARD_RANK != 1 -o -e {self.gate} ]; do sleep 0.05; done
            exec {MEMBER} resilient {self.stop_file}"""
        self.keywords = {"options": [*RESTARTS, *options], "STARTUP_TIMEOUT": timeout, "GRACE": "0"}
        self.launchers = self.hosts(*self.job, **self.keywords)
        for launcher in self.launchers:
            launcher.wait_for("started")

    def finishes_with_a_spare_for(self, lost):
        self.launchers[lost] = self.spare_launcher
        self.stepping(self.launchers)
        self.stop_file.touch()
        self.expect(self.launchers, 0)

    def start_with_a_spare(self):
        self.start_job()
        self.spare_launcher = self.waiting_spare(*self.job, **self.keywords)

    def await_init(self, rank):
        def listens():
            with contextlib.suppress(OSError):
                return any(os.readlink(file).startswith("/memfd:halyard") for pid in self.launchers[rank].pids_of(rank)
                           for file in Path(f"/proc/{pid}/fd").iterdir())
        until(listens, "the rank to enter halyard_init")
        time.sleep(0.5)  # nothing shows that its launcher has passed its endpoint on; the test holds either way

    def test_a_spare_takes_a_host_that_is_lost_before_its_rank_calls_init(self):
        self.start_with_a_spare()
        self.launchers[1].crash()
        self.gate.touch()
        self.finishes_with_a_spare_for(1)

    def test_and_one_that_falls_silent_while_its_rank_waits_in_init(self):
        self.start_with_a_spare()
        self.await_init(2)
        self.launchers[2].signal_all(signal.SIGSTOP)
        self.gate.touch()
        self.finishes_with_a_spare_for(2)

    def test_and_one_that_is_replaced_before_the_last_rank_comes(self):
        self.start_with_a_spare()
        self.await_init(2)
        self.launchers[2].crash()
        self.spare_launcher.wait_for("started")
        self.gate.touch()
        self.finishes_with_a_spare_for(2)

    def test_and_the_one_that_serves_the_rendezvous(self):
        self.start_with_a_spare()
        self.launchers[0].crash()
        self.gate.touch()
        self.finishes_with_a_spare_for(0)

    def test_and_one_that_falls_silent_before_its_rank_calls_init(self):
        self.start_with_a_spare()
        self.launchers[1].signal_all(signal.SIGSTOP)
        self.gate.touch()
        self.finishes_with_a_spare_for(1)

    def test_with_no_spare_a_survivor_takes_its_rank(self):
        self.start_job()
        self.launchers.pop(1).crash()
        self.gate.touch()
        until(lambda: sum(launcher.out.count("is stepping") for launcher in self.launchers) >= 3, lambda: f"steps: {self.launchers[0]}")
        self.stop_file.touch()
        self.expect(self.launchers, 0)

    def test_with_no_room_either_the_job_ends(self):
        self.start_job("--max-guests", 0, timeout="20s")
        self.launchers.pop(1).crash()
        self.expect(self.launchers, 1, "lost host.* 1")


class InputTest(EndingsTest):
    def job(self, reader="cat"):
        return 3, 3, "sh", "-c", f'[ $HALYARD_RANK != 0 ] || echo "read $({reader})"; exec {MEMBER} steps {self.stop_file}'

    def start_with_input(self, job, **streams):
        """The spare has an input of its own."""
        (self.folder / "other").write_text("another model\n")
        launchers = [self.host(index, *job, options=RESTARTS, streams=streams if index == 0 else None) for index in range(3)]
        return launchers, self.enterContext(open(self.folder / "other"))

    def move_rank_0(self, job, launchers, spares_input, must_be_forced=False):
        self.stepping(launchers)
        spare = self.waiting_spare(*job, options=RESTARTS, streams={"stdin": spares_input}, GRACE="0")
        if must_be_forced:
            self.expect(self.start([HALYARD, "drain", 0], SECRET=self.secret), 1, "standard input")
            self.assertFalse(any(launcher.exited for launcher in launchers))
            self.assertNotIn("draining", launchers[0].err)
            launchers[0].process.terminate()
        else:
            self.drain(0)
        return [spare, *launchers[1:]]


class DrainAsTheJobFinalizes(EndingsTest):
    """Host 1's ranks have no checkpoints, and wait in halyard_finalize. The delay widens the window."""

    def test_it_does_not_fail_the_job(self):
        job = 3, 12, "sh", "-c", (f'[ $((HALYARD_RANK / 4)) = 0 ] && stop={self.stop_file} || stop=/; '
                                  f'{MEMBER} groups $stop && sleep 1')
        launchers = self.hosts(*job, options=RESTARTS, IMPAIR="delay=200ms")
        self.waiting_spare(*job, options=RESTARTS, IMPAIR="delay=200ms")
        for launcher in launchers[1:]:
            launcher.wait_for("has finished", 4)
        time.sleep(4)  # a move waits for a process that is younger
        self.stop_file.touch()
        time.sleep(1.8)  # about nine delays
        self.start([HALYARD, "drain", 1, "--pid", launchers[1].process.pid])
        self.expect([launchers[0], launchers[2]], 0)


class MappedInput(InputTest):
    def test_rank_0_maps_the_same_input_after_a_drain(self):
        with open(self.folder / "large", "wb") as file:
            file.truncate(30 << 20)
        job = self.job("python3 -c 'import mmap; print(mmap.mmap(0, 0, prot=mmap.PROT_READ)[0])' || cat")
        launchers, other = self.start_with_input(job, stdin=self.enterContext(open(self.folder / "large")))
        self.move_rank_0(job, launchers, other)[0].wait_for("read 0\n")


class ChangedInput(InputTest):
    def start_and_change(self, text, before="true", after="cat"):
        """Rank 0 runs `before` on the first contents of its input, and `after` on `text`."""
        model, gate = self.folder / "model", self.folder / "gate"
        model.write_text("1\n")
        job = self.job(f"{before}; touch {gate}.near; until [ -e {gate} ]; do sleep 0.05; done; {after}")
        launchers, other = self.start_with_input(job, stdin=self.enterContext(open(model)))
        until((self.folder / "gate.near").exists, "rank 0 to start")
        model.write_text(text)
        gate.touch()
        return job, self.stepping(launchers), other

    def expect_on_a_spare(self, text, *started):
        spare = self.move_rank_0(*started)[0]
        spare.wait_for("read ")
        for launcher in started[1][0], spare:
            self.assertIn(f"read {text}\n", launcher.out, "it was given another input")

    def test_every_incarnation_reads_the_file_as_it_was_at_the_launch(self):
        self.expect_on_a_spare("1", *self.start_and_change("2\n"))

    def test_even_by_opening_it_anew(self):
        self.expect_on_a_spare("1", *self.start_and_change("2\n", after="cat /dev/stdin"))

    def test_and_on_the_same_machine_having_read_before_the_change_and_after(self):
        launcher = self.start_and_change("2\n", "cat /dev/stdin")[1][0]
        launcher.signal_rank(0, signal.SIGKILL)
        launcher.wait_for("read 1\n1\n", 2)

    def test_a_change_after_the_reading_is_not_copied_though_others_read_it(self):
        self.expect_on_a_spare("1", *self.start_and_change("2\n", "cat", f"cat {self.folder}/model >/dev/null"))

    def test_nor_if_the_rank_had_opened_it_anew(self):
        self.expect_on_a_spare("1", *self.start_and_change("2\n", "cat /dev/stdin", f"cat {self.folder}/model >/dev/null"))

    def test_nor_if_the_file_has_become_large(self):
        self.expect_on_a_spare("2", *self.start_and_change("2" * (30 << 20), after="wc -c"))


class Input(InputTest):
    def test_a_replacement_reads_a_pipe_again_here_and_on_a_spare(self):
        launchers, other = self.start_with_input(self.job(), stdin=subprocess.PIPE)
        launchers[0].process.stdin.write(b"the model\n")
        launchers[0].process.stdin.close()
        self.stepping(launchers)[0].signal_rank(0, signal.SIGKILL)
        launchers[0].wait_for("is stepping", 2)
        self.assertEqual(launchers[0].out.count("read the model\n"), 2, launchers[0])
        launchers = self.move_rank_0(self.job(), launchers, other)
        launchers[0].wait_for("read the model\n")

    def replace_rank_0_after_writing(self, text, reader="cat"):
        model = self.folder / "model"
        model.write_text("1\n")
        job = self.run_job(*self.job(reader)[1:], options=RESTARTS, streams={"stdin": self.enterContext(open(model))}, GRACE="0")
        job.wait_for("is stepping", 3)
        model.write_text(text)
        job.signal_rank(0, signal.SIGKILL)
        return job

    def test_a_replacement_does_not_read_a_file_that_has_changed(self):
        for text in "2\n", "1\n2\n", "":
            job = self.replace_rank_0_after_writing(text)
            job.wait_for("is stepping", 6)
            self.assertEqual(re.findall("read .*", job.out), ["read 1"] * 2)

    def restart_after_reading_from_an_open_pipe(self, contents: bytes) -> Started:
        job = self.run_job(*self.job(f"head -c {len(contents)} | sha256sum")[1:], options=RESTARTS, streams={"stdin": subprocess.PIPE})
        self.enterContext(job.process.stdin).write(contents + b"and more")
        job.process.stdin.flush()
        self.stepping([job], 3)[0].signal_rank(1, signal.SIGKILL)
        return job

    def test_a_pipe_that_has_not_ended_is_read_again_from_its_beginning(self) -> None:
        for contents in os.urandom(10), os.urandom(300001):
            job = self.restart_after_reading_from_an_open_pipe(contents)
            self.stepping([job], 6)[0].signal_rank(0, signal.SIGKILL)
            self.stepping([job], 9)
            self.assertEqual(re.findall(r"read (\w+)", job.out), [hashlib.sha256(contents).hexdigest()] * 3)
            job.close()

    def test_unless_too_much_of_it_has_been_read(self) -> None:
        self.expect(self.restart_after_reading_from_an_open_pipe(bytes(65 << 20)), 1, "rank 0 needs the job's standard input")

    def test_a_file_outlives_its_host(self):
        (self.folder / "model").write_text("the model\n")
        launchers, _ = self.start_with_input(self.job(), stdin=self.enterContext(open(self.folder / "model")))
        self.stepping(launchers).pop(0).crash()
        until(lambda: any("read the model\n" in launcher.out for launcher in launchers), lambda: f"the input: {launchers[0]}")

    def test_a_file_that_is_written_again_with_the_same_bytes_or_is_not_read_stops_no_replacement(self):
        for text, reader in ("1\n", "cat"), ("2\n", "echo 1"):
            self.replace_rank_0_after_writing(text, reader).wait_for("read 1\n", 2)

    def test_a_rank_that_enlarges_its_pipe_reads_each_byte_of_a_long_input_once(self):
        reader = "import fcntl, sys; fcntl.fcntl(0, fcntl.F_SETPIPE_SZ, 1 << 20); print(len(sys.stdin.buffer.read()))"
        job = self.start(["sh", "-c", f"head -c 70000000 /dev/zero | {HALYARD} run -n 1 --restarts 1 -- python3 -c '{reader}'"])
        self.expect(job, 0)
        self.assertEqual(job.out, "70000000\n")

    def test_an_input_that_cannot_be_read_fails_only_a_rank_that_reads_it(self):
        for program, succeeds in (["sleep", 0.3], True), (["cat"], False):
            unconnected = self.enterContext(socket.socket(socket.AF_UNIX))
            job = self.run_job(1, *program, options=["--restarts", 1], streams={"stdin": unconnected})
            self.assertEqual(job.wait() == 0, succeeds, job)

    def test_what_rank_0_does_not_read_is_left_for_the_next_command(self):
        run = f"{HALYARD} run -n 1 --restarts 1 --"
        script = f"""{run} true; {run} sh -c 'read line; echo "rank $line"'; head -c 1; {run} wc -l"""
        for make in os.pipe, lambda: [end.detach() for end in socket.socketpair()]:
            theirs, ours = make()
            job = self.start(["sh", "-c", script], streams={"stdin": theirs})
            os.close(theirs)
            with open(ours, "wb") as pipe:
                pipe.write(b"a\nb" + b"\n" * 1000000)
            self.expect(job, 0)
            self.assertEqual(job.out, "rank a\nb1000000\n")

    def move_with_a_pipe_that_has_not_ended(self, reader, must_be_forced=False):
        launchers, other = self.start_with_input(self.job(reader), stdin=subprocess.PIPE)
        self.enterContext(launchers[0].process.stdin).write(b"the model\n")
        launchers[0].process.stdin.flush()
        return self.move_rank_0(self.job(reader), launchers, other, must_be_forced)

    def test_a_replacement_that_reads_an_input_which_cannot_be_had_fails_the_job(self):
        launchers = self.move_with_a_pipe_that_has_not_ended("head -1", must_be_forced=True)
        self.expect(launchers, 1, "rank 0 needs the job's standard input")

    def test_one_that_does_not_read_it_runs_on(self):
        launchers = self.move_with_a_pipe_that_has_not_ended("true", must_be_forced=True)
        launchers[0].wait_for("is stepping")
        self.stop_file.touch()
        self.expect(launchers, 0)

    def test_a_large_file_reaches_a_spare_whose_own_input_differs(self):
        (self.folder / "large").write_bytes(contents := os.urandom(30 << 20))
        job = self.job("sha256sum")
        launchers, other = self.start_with_input(job, stdin=self.enterContext(open(self.folder / "large")))
        self.stepping(launchers)
        (self.folder / "large").write_text("changed")
        self.move_rank_0(job, launchers, other)[0].wait_for(f"read {hashlib.sha256(contents).hexdigest()}")


class Waits(EndingsTest):
    def test_a_signalled_launcher_does_not_wait_for_ever_for_its_reader(self):
        job = self.run_job(1, "sh", "-c", f"head -c 1000000 /dev/zero | tr '\\0' '\\n'; touch {self.stop_file}; exec sleep 1000",
                           streams={"stdout": subprocess.PIPE}, GRACE="1s")
        self.addCleanup(job.process.stdout.close)
        until(self.stop_file.exists, "the output")
        job.process.terminate()
        self.expect(job, 143)

    def test_a_rank_in_another_process_group_dies_with_its_launcher(self):
        job = self.run_job(2, "sh", "-c", f"setsid -w {MEMBER} stubborn >>{self.folder}/log; exit")
        until(lambda: (self.folder / "log").exists() and (self.folder / "log").read_text().count("is stepping") == 2, "steps")
        self.addCleanup(job.signal_all, signal.SIGKILL)
        job.process.kill()
        self.expect(job, -signal.SIGKILL)

    def test_a_host_that_was_started_without_restarts_has_the_others_and_outlives_a_drain(self) -> None:
        job = 3, 3, MEMBER, "steps", self.stop_file
        launchers = self.stepping([self.host(index, *job, options=RESTARTS if index < 2 else []) for index in range(3)])
        self.expect(self.start([HALYARD, "drain", "--pid", launchers[0].process.pid, 1]), 0)
        launchers[2].wait_for("rank 2 is stepping", 2)
        self.stop_file.touch()
        self.expect(launchers, 0)

    def test_no_host_is_drained_in_a_job_without_restarts(self):
        job = 3, 3, MEMBER, "steps", self.stop_file
        launchers = self.stepping(self.hosts(*job))
        self.expect(self.start([HALYARD, "drain", "--pid", launchers[0].process.pid, 1]), 1, "--restarts")
        self.stop_file.touch()
        self.expect(launchers, 0)

    def test_a_host_that_cannot_start_the_program_any_more_yields_to_a_spare(self):
        for folder in "good", "bad":
            (self.folder / folder).mkdir()
            (self.folder / folder / "member").symlink_to(MEMBER)
        job = 3, 3, "./member", "steps", self.stop_file
        launchers = self.stepping([self.host(index, *job, options=RESTARTS, streams={"cwd": self.folder / folder})
                                   for index, folder in enumerate(["good", "bad", "good"])])
        spare = self.waiting_spare(*job, options=RESTARTS, streams={"cwd": self.folder / "good"})
        (self.folder / "bad/member").unlink()
        launchers[1].signal_rank(1, signal.SIGKILL)
        spare.wait_for("is stepping")
        self.stop_file.touch()
        self.expect([*launchers, spare], 0)


class BatchScript(EndingsTest):
    """Runs the script for Slurm, with stand-ins for Slurm's commands."""

    def submit(self, nodes, *program, **variables):
        rendezvous = f"--rendezvous 127.0.0.1:{self.port}" if nodes > 2 else ""
        commands = {"scontrol": 'echo "scontrol $*"', "srun": """
            while [ "${1#--}" != "$1" ]; do shift; done
            for task in $(seq 0 $((SLURM_JOB_NUM_NODES - 1))); do
              SLURM_PROCID=$task SLURM_STEP_NUM_TASKS=$SLURM_JOB_NUM_NODES "$@" &
            done
            wait""", "halyard": f'shift; exec {HALYARD} run {rendezvous} "$@"'}
        for name, text in commands.items():
            (self.folder / name).write_text(f"#!/bin/sh\n{text}\n")
            (self.folder / name).chmod(0o755)
        variables |= {"PATH": f"{self.folder}:{os.environ['PATH']}", "SLURM_JOB_ID": 7, "SLURM_JOB_NUM_NODES": nodes}
        return self.start(["env", *(f"{name}={value}" for name, value in variables.items()), "bash", BATCH_SCRIPT, *program],
                          streams={"cwd": self.folder}, SECRET=self.secret, GRACE="0")

    def test_drained_launchers_do_not_make_a_failed_job_a_success(self):
        job = self.submit(5, "sh", "-c", f"{MEMBER} steps {self.stop_file} && exit 3", SPARES=2)
        job.wait_for("is stepping", 3)
        job.wait_for("waits as a spare", 2)
        for host in 1, 2:
            self.drain(host)
            job.wait_for("is stepping", 3 * (1 + host))
        self.stop_file.touch()
        self.expect(job, 1)
        self.assertIn("scontrol requeue 7", job.out)

    def test_one_host_and_a_spare_run_the_program_once(self):
        job = self.submit(2, "echo", "running")
        self.expect(job, 0)
        self.assertEqual(job.out.count("running"), 1, job)


if __name__ == "__main__":
    unittest.main()
