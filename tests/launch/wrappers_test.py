"""The launcher follows the process that joined to its exit, and reaches all that a rank has started."""
import itertools
import os
import platform
import re
import signal
import subprocess
import sys
import time
import unittest
from pathlib import Path

from endings_test import RESTARTS, EndingsTest
from harness import send_signal
from launching import HALYARD, MEMBER, PROGRAMS, until

FINISHER = PROGRAMS / "launch_finisher"
HIDING = '"$@" | cat', '"$@"; true', 'timeout 1h "$@"; true', 'setsid -w "$@"; true'
OTHER_GROUPS = "timeout 1h", "setsid -w"
KERNEL = tuple(map(int, re.findall(r"\d+", platform.release())[:2]))


def inside(script: str, *command: object) -> list[object]:
    return ["sh", "-c", script, "wrapper", *command]


class AfterFinalize(EndingsTest):
    def test_no_wrapper_hides_an_error(self) -> None:
        for script in *HIDING, f'"$@"; {MEMBER}; true':
            for options in [], RESTARTS:
                job = self.run_job(2, *inside(script, FINISHER, "exit", 3), options=options)
                self.expect(job, 3, "exited with status 3")
                self.assertNotIn("restarting", job.err)

    def test_nor_a_kill_which_restarts_the_job(self) -> None:
        for number, script in enumerate(HIDING):
            job = self.run_job(2, *inside(script, FINISHER, "die", self.folder / str(number)), options=RESTARTS)
            self.expect(job, 0)
            self.assertEqual(job.out.count("is stepping"), 4, job)

    @unittest.skipIf(KERNEL < (6, 15), "the kernel keeps no status of a process that was reaped")
    def test_underscore_exit_gives_its_status(self) -> None:
        for script in HIDING[0], f'"$@"; {MEMBER}; true':
            for status in 0, 3:
                self.expect(self.run_job(2, *inside(script, FINISHER, "_exit", status)), status)

    def test_a_kill_of_the_next_program_before_it_joins_restarts_the_job(self) -> None:
        second = f"sh -c '! mkdir {self.stop_file} 2>/dev/null || kill -KILL $$'"
        job = self.run_job(2, "sh", "-c", f"{MEMBER} && {second}; exit", options=RESTARTS)
        self.expect(job, 0)
        self.assertEqual(job.out.count("incarnation 1"), 2, job)

    def test_a_program_is_followed_though_the_next_has_begun(self) -> None:
        overtake = f'gate={self.stop_file}$$; touch $gate; {FINISHER} slow $gate $1 & while [ -e $gate ]; do sleep 0.02; done; {MEMBER}'
        for ending, status in (0, 0), (3, 3), (signal.SIGKILL.value, 1):
            self.expect(self.run_job(2, *inside(f"{overtake}; touch $gate; wait", ending)), status)
        self.expect(self.run_job(2, *inside(overtake, 0)), 1, "died after finalizing")


class RunTwice(EndingsTest):
    def script(self, then: str, first: object = MEMBER) -> list[str]:
        """Rank 1's first program is killed once before it has loaded the library."""
        dying = f"sh -c '[ $HALYARD_RANK = 1 ] && mkdir {self.stop_file} 2>/dev/null && kill -KILL $$; exec {first}'"
        return ["sh", "-c", f"{dying} {then}"]

    def test_no_restart_goes_on_from_a_ranks_second_run_among_the_others_first(self) -> None:
        job = self.run_job(2, *self.script(f"; {MEMBER}"), options=RESTARTS, GRACE="0")
        self.expect(job, 1, "its script may have skipped a run")
        self.assertNotIn("restarting", job.err)

    def test_a_script_that_stops_at_a_failure_starts_again(self) -> None:
        job = self.run_job(2, *self.script(f"&& {MEMBER}"), options=RESTARTS)
        self.expect(job, 0)
        self.assertEqual(job.out.count("rank 1 of 2"), 2, job)

    def test_so_does_one_that_hides_the_death_of_another_program(self) -> None:
        script = f"{MEMBER}; {self.script('; true', f'{FINISHER} exit 0')[-1]}"
        self.expect(self.run_job(2, "sh", "-c", script, options=RESTARTS), 0, "restarting")


class BeforeInit(EndingsTest):
    def script(self, number: int, then: str = "") -> list[object]:
        """Rank 1's first program ends once before it joins."""
        gate = self.folder / f"{number}{then}"
        first = f"if [ $HALYARD_RANK = 1 ] && mkdir {gate} 2>/dev/null; then {FINISHER} early {number}; else {MEMBER}; fi"
        return inside(f"{first}; {then} {MEMBER}")

    def test_the_next_program_does_not_take_the_place_of_one_that_was_killed(self) -> None:
        for number, then in (9, ""), (9, "exec"), (15, "command"):
            self.expect(job := self.run_job(2, *self.script(number, then), options=RESTARTS), 0)
            self.assertEqual((job.out.count("rank 1 of 2"), job.err.count("rank 1 died inside its wrapper")), (2, 1), job)
        self.expect(job := self.run_job(2, *self.script(15)), 1, "rank 1 died inside its wrapper")
        self.assertEqual(job.out, "")

    def test_one_that_exits_or_loses_its_reader_is_the_scripts_affair(self) -> None:
        for number in 0, signal.SIGPIPE.value:
            self.expect(self.run_job(2, *inside(f"{FINISHER} early {number}; {MEMBER}")), 0)


class LastByExec(EndingsTest):
    def test_a_wrapper_may_become_the_next_program_before_its_launcher_has_seen_the_last_one_end(self) -> None:
        """The launcher yields its core to the program, so it reads all of that one's requests in one pass."""
        (gate := self.folder / "gate").touch()
        job = self.run_job(1, *inside(f"echo wrapper $$; {FINISHER} slow {gate} _exit; exec {MEMBER}"), STARTUP_TIMEOUT="20s")
        until(lambda: not gate.exists() and "wrapper" in job.out, "the first program to finalize")
        wrapper = int(re.search(r"wrapper (\d+)", job.out)[1])
        job.process.send_signal(signal.SIGSTOP)
        gate.touch()
        until(lambda: "(launch_member) S " in Path(f"/proc/{wrapper}/stat").read_text(), "the second to wait")
        for pid in wrapper, job.process.pid:
            os.sched_setaffinity(pid, [min(os.sched_getaffinity(0))])
        os.sched_setscheduler(job.process.pid, os.SCHED_IDLE, os.sched_param(0))
        job.process.send_signal(signal.SIGCONT)
        self.expect(job, 0)
        self.assertIn("rank 0 of 1", job.out)


class Resigned(EndingsTest):
    def test_ranks_that_never_exit_do_not_hold_the_job(self) -> None:
        self.expect(self.run_job(2, FINISHER, "resign", options=RESTARTS, GRACE="1s"), 0)
        self.assertNotEqual(self.run_job(2, FINISHER, "resign", GRACE="1s").wait(), 0)


class Helpers(EndingsTest):
    def test_one_that_keeps_nothing_of_its_rank_goes_when_that_fails(self) -> None:
        start = "subprocess.Popen(['/bin/sleep', '200'], env={}, stdout=-3, stderr=-3, start_new_session=True)"
        for ending, status in ("os.kill(os.getpid(), 9)", 137), ("exit(3)", 3):
            self.expect(job := self.run_job(1, sys.executable, "-c", f"import os, subprocess; print({start}.pid, flush=True); {ending}"), status)
            until(lambda: not os.path.exists(f"/proc/{int(job.out)}/cwd"), "the helper to go", 20)

    def test_a_strangers_group_that_one_has_joined_is_spared(self) -> None:
        script = """if True:
            import os, subprocess, sys
            stranger = subprocess.Popen(["sleep", "200"], process_group=0)
            rank = f"import os, subprocess; subprocess.Popen(['sleep', '1000'], process_group={stranger.pid}); os.kill(os.getppid(), 15); input()"
            subprocess.run([*sys.argv[1:], sys.executable, "-c", "import signal; signal.signal(15, signal.SIG_IGN); " + rank], stdin=os.pipe()[0])
            stranger.terminate()
            sys.exit(-stranger.wait())"""
        self.expect(self.start([sys.executable, "-c", script, HALYARD, "run", "-n", 1, "--"], GRACE="0"), signal.SIGTERM)


class Signals(EndingsTest):
    def test_a_program_under_timeout_gets_each_once(self) -> None:
        job = self.run_job(1, *inside('trap : USR1 TERM; timeout 1h "$@"; exit', FINISHER, "count", self.stop_file), GRACE="100s")
        job.wait_for("is stepping")
        for count, number in enumerate((signal.SIGUSR1, signal.SIGUSR1, signal.SIGTERM), 1):
            job.process.send_signal(number)
            job.wait_for(f"signal {count}")
            time.sleep(0.3)
        self.stop_file.touch()
        self.expect(job, 143)
        self.assertEqual(job.out.count("signal"), 3, job)

    def test_sigusr1_kills_no_wrapper(self) -> None:
        unjoined = "sh", "-c", f"trap 'echo signal 1' USR1; echo is stepping; until [ -e {self.stop_file} ]; do sleep 0.05; done; true"
        scripts = 'exec timeout 1h "$@"', 'trap : EXIT; "$@"', *HIDING[:2]
        for program, script in itertools.product(((FINISHER, "count", self.stop_file), unjoined), scripts):
            job = self.run_job(1, "bash", *inside(script, *program)[1:])
            job.wait_for("is stepping")
            job.process.send_signal(signal.SIGUSR1)
            job.wait_for("signal 1")
            self.stop_file.touch()
            self.expect(job, 0)
            self.stop_file.unlink()

    def test_a_wrapped_program_that_never_joins_has_its_grace_and_no_more(self) -> None:
        for grace, seconds, saves in ("100s", 1, 2), ("1s", 1000, 0):
            program = f"trap 'sleep {seconds}; echo saved; exit' TERM; echo ready; while :; do sleep 0.1; done"
            job = self.run_job(2, *inside('"$@"; true', "sh", "-c", program), GRACE=grace)
            job.wait_for("ready", 2)
            job.process.terminate()
            self.expect(job, 143)
            self.assertEqual(job.out.count("saved"), saves, job)

    def test_wrapped_ranks_go_with_a_launcher_that_is_killed_with_its_guard_or_alone(self) -> None:
        for wrapper, guard in itertools.product(("", *OTHER_GROUPS), ("halyard-guard\n", None)):
            job = self.run_job(2, "sh", "-c", f"{wrapper} {MEMBER} steps {self.stop_file}; exit")
            self.addCleanup(job.signal_all, signal.SIGKILL)
            job.wait_for("is stepping", 2)
            guards = [pid for pid in job.descendants() if Path(f"/proc/{pid}/comm").read_text() == guard]
            send_signal([*guards, job.process.pid], signal.SIGKILL)
            until(lambda: not job.descendants(), "the ranks to go with their launcher", 30)


class Families(EndingsTest):
    def test_a_restart_ends_a_program_in_another_group_that_has_yet_to_join(self) -> None:
        for wrapper in OTHER_GROUPS:
            for victim in 0, 1:
                job = self.run_job(2, "sh", "-c", f"echo shell $HALYARD_RANK $$; {wrapper} sh -c 'echo ready; sleep 1000'; exit", options=RESTARTS)
                job.wait_for("ready", 2)
                old = set(job.pids_of(0))
                os.kill(int(re.findall(rf"shell {victim} (\d+)", job.out)[0]), signal.SIGKILL)
                job.wait_for("ready", 4)
                until(lambda: not old & set(job.pids_of(0)), "the old rank 0 to go", 20)
                job.close()

    def test_so_does_the_launchers_death(self) -> None:
        for wrapper in OTHER_GROUPS:
            job = self.run_job(2, "sh", "-c", f"{wrapper} sh -c 'echo ready; sleep 1000'; exit")
            self.addCleanup(job.signal_all, signal.SIGKILL)
            job.wait_for("ready", 2)
            job.process.kill()
            until(lambda: not job.descendants(), "the ranks to go", 20)

    def test_a_wrapped_program_gets_sigterm_and_its_grace(self) -> None:
        for wrapper in "", *OTHER_GROUPS:
            job = self.run_job(2, "sh", "-c", f"{wrapper} {FINISHER} save; exit", GRACE="100s")
            job.wait_for("is stepping", 2)
            job.process.terminate()
            self.expect(job, 143)
            self.assertEqual(job.out.count("saved"), 2, job)

    def test_ranks_that_run_alone_in_a_namespace_fail_the_job(self) -> None:
        enter = ["unshare", "--pid", "--fork", "--mount-proc"]
        if subprocess.run([*enter, "true"], stderr=subprocess.DEVNULL).returncode != 0:
            self.skipTest("no namespaces")
        wrapper = "import subprocess, sys; sys.exit(subprocess.call(sys.argv[1:], env={'PATH': '/usr/bin:/bin'}))"
        self.expect(self.run_job(2, sys.executable, "-c", wrapper, *enter, MEMBER), 1, "ran as a job of one")
        self.expect(self.run_job(2, sys.executable, "-c", wrapper, *enter, "true"), 0)

    def test_programs_in_two_namespaces_are_not_taken_for_one(self) -> None:
        if subprocess.run(["unshare", "--pid", "--fork", "true"], stderr=subprocess.DEVNULL).returncode != 0:
            self.skipTest("no namespaces")
        self.expect(self.run_job(2, *inside('"$@" && "$@"', "unshare", "--pid", "--fork", MEMBER), options=RESTARTS), 0)

    def test_a_new_process_does_not_go_on_with_the_old_ones_line(self) -> None:
        job = self.run_job(1, "sh", "-c", f"mkdir {self.stop_file} 2>/dev/null && printf half && kill -KILL $$; echo whole", options=RESTARTS)
        self.expect(job, 0)
        self.assertEqual(job.out, "half\nwhole\n")


class StoppedLauncher(EndingsTest):
    def stop_host_0(self, mode: str, *wrapper: str) -> None:
        result = self.folder / "result"
        launchers = self.stepping(self.hosts(3, 3, *wrapper, FINISHER, mode, result, options=RESTARTS))
        until(lambda: mode == "late" or result.exists(), "rank 0 to write")
        launchers[0].process.send_signal(signal.SIGSTOP)
        result.touch()
        self.expect(launchers[1:], 0)
        time.sleep(0.2)
        self.assertRegex(result.read_text(), r"\A0+[1-9]+\Z", "two incarnations have written side by side")

    def test_its_rank_that_had_finalized_is_gone_before_the_next_incarnation(self) -> None:
        self.stop_host_0("write")

    def test_so_is_one_that_finalizes_meanwhile(self) -> None:
        self.stop_host_0("late")

    def test_even_if_a_killed_rank_ends_the_incarnation_at_once(self) -> None:
        self.stop_host_0("late", "sh", "-c", '[ $HALYARD_RANK = 1 ] && exec "$0" die "$2.once"; exec "$0" "$@"')


class StoppedRank(EndingsTest):
    def is_replaced(self, before: str, after: str, **settings: str) -> None:
        ask = 'ask() { echo "cmd=$1" >&$PMI_FD && read -r <&$PMI_FD; }'
        script = f"{ask}; {before}; {MEMBER}; mkdir {self.stop_file} && kill -STOP $$; {after}"
        job = self.run_job(1, "bash", "-c", script, options=RESTARTS, **settings)
        self.assertEqual(job.wait(60), 0, job)
        self.assertRegex(job.err, "rank 0 was paused for too long.*; restarting")

    def test_after_finalize_it_has_the_start_up_timeout(self) -> None:
        self.is_replaced("true", "true", STARTUP_TIMEOUT="5s")

    def test_but_not_where_mpi_may_be_waiting_for_it(self) -> None:
        self.is_replaced('ask "init pmi_version=1"', "ask finalize", STARTUP_TIMEOUT="1000s")


class Aborts(EndingsTest):
    def test_one_that_follows_a_failure_does_not_end_the_job(self) -> None:
        program = inside('"$@"; status=$?; sleep 0.4; exit $status', FINISHER, "abort", self.stop_file)
        launchers = self.stepping(self.hosts(3, 3, *program, options=RESTARTS))
        os.kill(int(launchers[2].out.split()[-1]), signal.SIGKILL)
        self.stepping(launchers, 2)
        self.stop_file.touch()
        self.expect(launchers, 0)

    def test_a_caller_that_waits_for_no_answer_is_stopped(self) -> None:
        """As in MPICH 5. On several hosts the launcher believes such an abort only after 4 s."""
        script = f'[ $HALYARD_RANK = 0 ] || {{ echo "cmd=abort exitcode=7" >&$PMI_FD; sleep 2; : >{self.stop_file}; }}; sleep 1000'
        self.expect(self.hosts(2, 2, *inside('"$@"; exit', "bash", "-c", script), options=RESTARTS), 7, "rank 1 aborted")
        self.assertFalse(self.stop_file.exists())

    def test_so_is_one_that_cannot_be_traced(self) -> None:
        """Its shell traces it already."""
        caller = f"""if True:
            import ctypes, os, time
            if os.environ["HALYARD_RANK"] == "1":
                ctypes.CDLL(None).ptrace(0, 0, 0, 0)
                os.write(int(os.environ["PMI_FD"]), b"cmd=abort exitcode=7\\n")
                time.sleep(2)
                os.mkdir("{self.stop_file}")
            time.sleep(1000)"""
        self.expect(self.hosts(2, 2, *inside('"$@"; exit', sys.executable, "-c", caller), options=RESTARTS), 7, "rank 1 aborted")
        self.assertFalse(self.stop_file.exists())


class AbortsBesideMpi(EndingsTest):
    def aborts(self, ranks: int, program: str) -> None:
        job = self.run_job(ranks, PROGRAMS / program, self.stop_file, options=RESTARTS)
        self.expect(job, 7, "aborted the job")
        self.assertNotIn("restarting", job.err)
        self.stop_file.rmdir()

    def test_in_a_communicators_job(self) -> None:
        for mpi in "ompi-c", "mpich":
            self.aborts(3, f"launch_aborter_{mpi}")

    def test_of_a_lone_rank(self) -> None:
        """MPICH 4 tells no launcher of that, and simply exits."""
        for mpi in "ompi-c", "mpich":
            self.aborts(1, f"launch_aborter_{mpi}")

    def test_even_before_halyard_init(self) -> None:
        job = self.run_job(1, "env", "UCX_TLS=sm,self", PROGRAMS / "launch_with_mpich", "abort", options=RESTARTS)
        self.assertEqual(job.wait(), 42, job)
        self.assertNotIn("restarting", job.err, "the abort counted as a crash")

    def test_with_a_status_whose_low_byte_is_zero(self) -> None:
        for mpi in "ompi-c", "mpich":
            self.expect(self.run_job(1, PROGRAMS / f"launch_aborter_{mpi}", self.folder / mpi, 256), 1)


if __name__ == "__main__":
    unittest.main()
