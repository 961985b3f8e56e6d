"""`halyard run --tasks`, on one host and on a pool of launchers that use loopback."""
import json
import os
import re
import shutil
import signal
import subprocess
import tempfile
import unittest
from collections import Counter
from pathlib import Path
from typing import Sequence

from harness import HANG_SECONDS, Job, program, test_program, until
from pool import Pool, Shape


class TaskTest(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def run_script(self, options: str, script: str = "true", *arguments: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run([program("halyard"), "run", *options.split(), "--", "sh", "-c", script, *arguments],
                              cwd=self.folder, input="", capture_output=True, text=True, timeout=HANG_SECONDS)

    def pool(self, shape: Shape, held: Sequence[int] = (), disks: str | None = None) -> Pool:
        pool = self.enterContext(Pool(self.folder, shape, disks=disks))
        pool.hold(held)
        return pool.start_all()


class TimeLimit(TaskTest):
    def test_a_task_that_overruns_it_is_given_up_with_no_restart(self) -> None:
        run = self.run_script("-n 4 --tasks 2 --ranks-per-task 2 --restarts 2 --task-timeout 1s",
                              'test $HALYARD_TASK.$HALYARD_RANK = 1.0 || exec sleep 1000')
        self.assertEqual((run.returncode, run.stderr.splitlines()[-1]), (1, "halyard: 2 of 2 tasks failed: 0-1"), run)
        self.assertIn("task 1 is given up: it has run for longer than its --task-timeout of 1 s", run.stderr)
        self.assertNotIn("restarting", run.stderr)

    def test_one_that_ends_in_time_does_not_wait_for_it(self) -> None:
        self.assertEqual(self.run_script("-n 1 --tasks 2 --ranks-per-task 1 --task-timeout 1000s").returncode, 0)


class Redoing(TaskTest):
    def survey(self, options: str = "", status: int = 0) -> list[int]:
        run = self.run_script(f"-n 2 --tasks 6 --ranks-per-task 1 --checkpoint-dir disk {options}",
                              "echo; test ! -e bad-$HALYARD_TASK")
        self.assertEqual(run.returncode, status, run)
        return sorted(map(int, re.findall(r"\d+", run.stdout)))

    def done(self) -> list[int]:
        return list(map(int, subprocess.check_output([program("halyard"), "checkpoint", "done", self.folder / "disk"]).split()))

    def test_only_the_chosen_ones_run_again_and_one_that_then_fails_is_no_longer_done(self) -> None:
        self.assertEqual((self.survey(), self.done()), (list(range(6)), list(range(6))))
        (self.folder / "bad-4").touch()
        self.assertEqual((self.survey("--redo 0,3-4", 1), self.done()), ([0, 3, 4], [0, 1, 2, 3, 5]))
        (self.folder / "bad-4").unlink()
        self.assertEqual((self.survey(), self.survey(), self.done()), ([4], [], list(range(6))))

    def test_a_list_that_has_missed_the_redoing_counts_for_the_other_tasks_only(self) -> None:
        self.survey()
        shutil.copytree(self.folder / "disk", self.folder / "away")
        (self.folder / "bad-4").touch()
        self.assertEqual(self.survey("--redo 3-4", 1), [3, 4])
        (self.folder / "bad-4").unlink()
        for old in (self.folder / "away").glob("done-tasks-*"):
            shutil.copy(old, self.folder / "disk")
        self.assertEqual((self.done(), self.survey(), self.survey()), ([0, 1, 2, 3, 5], [4], []))

    def test_so_does_a_disk_that_was_away(self) -> None:
        def survey(*disks: str, redo: Sequence[str] = (), status: int = 0) -> list[int]:
            with Job(len(disks), len(disks), folder=Path(tempfile.mkdtemp(dir=self.folder))) as job:
                for host, disk in enumerate(disks):
                    job.launch(host, "run", "--tasks", 6, "--ranks-per-task", 1, "--checkpoint-dir", self.folder / disk, *redo,
                               program=["sh", "-c", f"echo ran; test ! -e {self.folder}/bad-$HALYARD_TASK"])
                self.assertEqual([launcher.wait() for launcher in job.launchers.values()], [status] * len(disks))
                return sorted(int(task) for each in job.launchers.values() for task in re.findall(r"(\d)] ran", each.out))

        survey("a", "b")
        (self.folder / "bad-4").touch()
        self.assertEqual(survey("b", redo=["--redo", "3-4"], status=1), [3, 4])
        (self.folder / "bad-4").unlink()
        self.assertEqual((survey("a", "b"), survey("a")), ([4], []))

    def test_a_list_that_names_no_task_is_refused(self) -> None:
        for tasks in "6", "3-1", "x", "1-":
            run = self.run_script(f"-n 1 --tasks 6 --ranks-per-task 1 --redo {tasks}", "echo ran")
            self.assertEqual((run.returncode != 0, run.stdout), (True, ""))
            self.assertIn("--redo", run.stderr)

    def test_an_unfinished_one_leaves_its_checkpoint_while_another_resumes(self) -> None:
        shape = Shape(1, 2, 2, 1)
        first = self.pool(shape, held=[0, 1], disks="disk")
        first.await_held([0, 1])
        first.crash(0)
        first.release()
        (self.folder / "trail").write_text("")
        run = subprocess.run([program("halyard"), "run", *"-n 2 --tasks 2 --ranks-per-task 1 --restarts 5 --redo 1".split(),
                              "--checkpoint-dir", self.folder / "disk", "--", *map(str, first.program)],
                             env=os.environ | {"TEST_MACHINE": "0"}, capture_output=True, text=True, timeout=HANG_SECONDS)
        self.assertEqual(run.returncode, 0, run)
        self.assertEqual({(mark.task, mark.step) for mark in first.marks("resumed")}, {(0, 30), (1, 0)})


class OneHost(TaskTest):
    def test_each_task_runs_once_and_its_output_says_which(self) -> None:
        run = self.run_script("-n 5 --tasks 30 --ranks-per-task 2", "echo $HALYARD_TASK $HALYARD_RANK $PMI_SIZE $HALYARD_TASKS")
        self.assertEqual(run.returncode, 0, run)
        self.assertCountEqual(run.stdout.splitlines(), [f"[task {task}] {task} {rank} 2 30" for task in range(30) for rank in (0, 1)])
        self.assertEqual(run.stderr.splitlines()[-1], "halyard: tasks: 30 done, 0 running, 0 waiting, 0 failed")

    def test_a_survey_that_is_refused_a_directory_in_use_leaves_its_list_of_tasks_alone(self) -> None:
        pool = self.pool(Shape(1, 1, 1, 1, every=1000), held=[0], disks="disk")

        def lists() -> list[Path]:
            return list((self.folder / "disk").glob("done-tasks-*-1"))
        until(lists, pool.__str__)
        own = lists()
        run = self.run_script("-n 1 --tasks 1 --ranks-per-task 1 --checkpoint-dir disk")
        self.assertIn("which another job is using", run.stderr)
        self.assertEqual(lists(), own)

    def test_tags_can_name_the_rank_too(self) -> None:
        run = self.run_script("-n 2 --tasks 1 --ranks-per-task 2 --tag-output", "printf unfinished")
        self.assertCountEqual(run.stdout.splitlines(), ["[task 0 rank 0] unfinished", "[task 0 rank 1] unfinished"])

    def test_tasks_that_keep_failing_are_given_up_and_listed(self) -> None:
        for restarts in 0, 2:
            run = self.run_script(f"-n 2 --tasks 9 --ranks-per-task 1 --restarts {restarts}",
                                  "echo; case $HALYARD_TASK in 1|5|6) exit 7; esac")
            self.assertEqual((run.returncode, run.stderr.splitlines()[-1]), (1, "halyard: 3 of 9 tasks failed: 1, 5-6"))
            self.assertIn("task 5 is given up: rank 0 exited with status 7", run.stderr)
            self.assertEqual(Counter(map(int, re.findall(r"\d+", run.stdout))),
                             {task: 1 + restarts * (task in (1, 5, 6)) for task in range(9)})

    def test_an_abort_gives_up_only_its_task(self) -> None:
        run = self.run_script("-n 4 --tasks 4 --ranks-per-task 2 --restarts 3",
                              'test $HALYARD_TASK = 1 && exec "$0" abort 3; exec "$0" hello', test_program("launch_member"))
        self.assertEqual((run.returncode, run.stderr.splitlines()[-1]), (1, "halyard: 1 of 4 tasks failed: 1"))
        self.assertNotIn("restarting", run.stderr)

    def test_bad_options_are_refused_before_anything_runs(self) -> None:
        for options, complaint in {
            "--tasks 3": "--tasks requires --ranks-per-task",
            "--ranks-per-task 2": "--ranks-per-task requires --tasks",
            "--tasks 0 --ranks-per-task 2": "--tasks",
            "--tasks -1 --ranks-per-task 2": "--tasks",
            "--tasks many --ranks-per-task 2": "--tasks",
            "--tasks 4294967297 --ranks-per-task 2": "--tasks",
            "--tasks 3 --ranks-per-task 0": "--ranks-per-task must be from 1 to 4",
            "--tasks 3 --ranks-per-task -2": "--ranks-per-task must be from 1 to 4",
            "--tasks 3 --ranks-per-task 5": "--ranks-per-task must be from 1 to 4",
            "--tasks 3 --ranks-per-task 2 --mixed": "excludes",
        }.items():
            with self.subTest(options):
                run = self.run_script(f"-n 4 {options}", "echo ran")
                self.assertNotEqual(run.returncode, 0)
                self.assertIn(complaint, run.stderr)
                self.assertEqual(run.stdout, "")

    LEDGER = "-n 2 --ranks-per-task 1 --checkpoint-dir disk --tasks"
    SCRIPT = "echo; test ! -e bad-$HALYARD_TASK"

    def tasks_run(self, count: int, status: int = 0) -> list[int]:
        run = self.run_script(f"{self.LEDGER} {count}", self.SCRIPT, "a b")
        self.assertEqual(run.returncode, status, run)
        return sorted(map(int, re.findall(r"\d+", run.stdout)))

    def test_a_later_job_runs_only_what_is_not_done(self) -> None:
        (self.folder / "bad-2").touch()
        self.assertEqual(self.tasks_run(4, status=1), [0, 1, 2, 3])
        (self.folder / "bad-2").unlink()
        self.assertEqual(self.tasks_run(4), [2])
        self.assertEqual(self.tasks_run(2), [])
        self.assertEqual(self.tasks_run(6), [4, 5])

    def test_the_record_of_another_command_is_refused_and_kept(self) -> None:
        self.tasks_run(3)
        for options, *words in ((self.LEDGER, "echo other"), (self.LEDGER, self.SCRIPT, "a", "b"),
                                (self.LEDGER.replace("task 1", "task 2"), self.SCRIPT, "a b")):
            run = self.run_script(f"{options} 3", *words)
            self.assertEqual((run.returncode != 0, run.stdout), (True, ""))
            self.assertIn("records the tasks of another command", run.stderr)
        self.assertEqual(self.tasks_run(3), [])

    def test_a_damaged_record_is_named_and_not_believed(self) -> None:
        self.tasks_run(3)
        (ledger,) = self.folder.glob("disk/done-tasks-*")
        content = bytearray(ledger.read_bytes())
        content[-12] ^= 4  # the range of done tasks would end at 7
        ledger.write_bytes(content)
        verify = subprocess.run([program("halyard"), "checkpoint", "verify", ledger.parent], capture_output=True, text=True)
        self.assertEqual((verify.returncode, f"{ledger.name} is damaged" in verify.stdout), (1, True))
        run = self.run_script(f"{self.LEDGER} 5", self.SCRIPT, "a b")
        self.assertIn(f"{ledger.name} is damaged", run.stderr)
        self.assertEqual((run.returncode, len(run.stdout.splitlines())), (0, 5))


class OtherCommands(TaskTest):
    def survey(self, hosts: int, tasks: int, word: str, **settings: str) -> tuple[set[int], str]:
        with Job(hosts, hosts, environment=settings) as job:
            for host in range(hosts):
                job.launch(host, "run", "--tasks", tasks, "--ranks-per-task", 1, "--checkpoint-dir", self.folder / str(host),
                           program=["echo", word])
            return {each.wait() for each in job.launchers.values()}, "".join(each.out + each.err for each in job.launchers.values())

    def test_a_machine_that_was_away_learns_from_the_others_which_is_the_same_work(self) -> None:
        self.assertEqual(self.survey(3, 2, "first")[0], {0})
        self.assertEqual(self.survey(2, 3, "second", HALYARD_SAME_WORK="on")[0], {0})
        statuses, said = self.survey(3, 4, "second")
        self.assertEqual((statuses, re.findall(r"\[task (\d)", said)), ({0}, ["3"]), said)

    def test_one_disk_of_another_is_enough_to_refuse_a_survey_before_any_task(self) -> None:
        self.assertEqual(self.survey(3, 2, "first")[0], {0})
        for host in 0, 1:
            shutil.rmtree(self.folder / str(host))
        statuses, said = self.survey(3, 3, "second")
        self.assertEqual((statuses, "[task" in said), ({1}, False), said)
        self.assertIn("records the tasks of another command", said)
        statuses, said = self.survey(3, 3, "first")
        self.assertEqual((statuses, re.findall(r"\[task (\d)", said)), ({0}, ["2"]), said)


class Releases(TaskTest):
    def setUp(self) -> None:
        super().setUp()
        for release in "12":
            (self.folder / release).mkdir()
            (self.folder / release / "shot.py").write_text("print('ran')\n")
            for name, mode in ("plain", 0o600), ("executable", 0o700):
                (self.folder / release / name).write_text("#!/bin/sh\necho ran\n")
                (self.folder / release / name).chmod(mode)

    def survey(self, release: str, tasks: int, command: str, **settings: str) -> int | None:
        """How many tasks ran, or None if the survey was refused."""
        (self.folder / "current").unlink(missing_ok=True)
        (self.folder / "current").symlink_to(release)
        words = f"run -n 1 --tasks {tasks} --ranks-per-task 1 --checkpoint-dir disk -- {command}".split()
        run = subprocess.run([program("halyard"), *words], cwd=self.folder, env=os.environ | settings, input="",
                             capture_output=True, text=True, timeout=HANG_SECONDS)
        if run.returncode == 0:
            return run.stdout.count("ran")
        self.assertRegex(run.stderr, f"records the tasks of another command.*and this .*/{release}/")
        return None


class HiddenScripts(Releases):
    def test_one_whose_name_a_wrapper_puts_together(self) -> None:
        (self.folder / "wrapper").write_text("release=current; $release/executable\n")
        self.assertEqual(self.survey("1", 2, "sh wrapper"), 2)
        self.assertNotEqual(self.survey("2", 2, "sh wrapper"), 0, "no task of the other script has run")

    def test_one_that_the_command_names(self) -> None:
        self.assertEqual([self.survey(release, 2, "current/executable") for release in "12"], [2, None])


class LinkedScripts(Releases):
    def test_another_behind_the_same_words_is_refused(self) -> None:
        for command in "python3 -W ignore current/shot.py", "env A=1 sh -e current/plain", "env current/executable":
            with self.subTest(command):
                shutil.rmtree(self.folder / "disk", ignore_errors=True)
                self.assertEqual([self.survey("1", 2, command), self.survey("2", 2, command), self.survey("1", 3, command)], [2, None, 1])

    def test_so_is_one_that_a_wrapper_calls_or_that_is_a_module(self) -> None:
        (self.folder / "wrapper").write_text("sh -e ./inner\n")
        (self.folder / "inner").write_text("true && current/executable | cat\n")
        for command in "sh wrapper", "sh -c true;current/executable", "python3 -m current.shot":
            with self.subTest(command):
                shutil.rmtree(self.folder / "disk", ignore_errors=True)
                self.assertEqual([self.survey("1", 2, command), self.survey("2", 2, command), self.survey("1", 3, command),
                                  self.survey("2", 4, command, HALYARD_SAME_WORK="on"), self.survey("2", 5, command)], [2, None, 1, 1, 1])

    def test_it_may_be_called_the_same_work_once(self) -> None:
        command = "sh current/plain"
        self.assertEqual([self.survey("1", 2, command), self.survey("2", 3, command, HALYARD_SAME_WORK="on"),
                          self.survey("2", 4, command), self.survey("1", 5, command)], [2, 1, 1, None])

    def test_a_link_to_data_may_change(self) -> None:
        self.assertEqual([self.survey("1", 2, "cat current/plain"), self.survey("2", 3, "cat current/plain")], [2, 1])


class HandingOn(TaskTest):
    """Task 0 fails in the first job and never ends in the second, whose two hosts are drained. The spare's disk must then suffice."""
    SCRIPT = "if [ $HALYARD_TASK = 0 ]; then echo began; $FIRST_TASK; else echo ran; fi"

    def launch(self, job: Job, disk: str, tasks: int, *role: object) -> None:
        job.start(disk, None, ["run", "-n", 2, *role, "--tasks", tasks, "--ranks-per-task", 1,
                               "--checkpoint-dir", self.folder / disk / "saved", "--", "sh", "-c", self.SCRIPT])

    def run_alone(self, disk: str, first_task: str) -> int:
        with Job(1, environment={"FIRST_TASK": first_task}) as job:
            self.launch(job, disk, 5)
            job.await_exit(HANG_SECONDS, first_task == "true")
            return job.output().count("] ran")

    def leave_one_host_and_a_spare(self, tasks: int, **settings: str) -> Job:
        self.assertEqual(self.run_alone("0", "false"), 4)
        job = self.enterContext(Job(2, environment={"FIRST_TASK": "exec sleep 1000"} | settings))
        meeting = "--restarts", 3, "--hosts", 2, "--rendezvous", job.rendezvous
        for host in "01":
            self.launch(job, host, tasks, *meeting, "--host-index", host)
        job.await_matches("began", 1)
        events = self.folder / "events"
        self.launch(job, "new", tasks, *meeting, "--spare", "--event-log", events)
        until(lambda: events.exists() and " met" in events.read_text(), lambda: f"the spare to join: {job}")
        self.assertIn("is drained", self.drain(job, 1).stdout, job)
        return job

    def drain(self, job: Job, host: int = 0) -> subprocess.CompletedProcess[str]:
        return subprocess.run([job.halyard, "drain", str(host)], env=job.environment, capture_output=True, text=True, timeout=HANG_SECONDS)

    def assert_hands_on(self, job: Job) -> None:
        drain = self.drain(job)
        self.assertEqual(drain.returncode, 0, f"{drain}{job}")
        job.close()
        self.assertEqual(self.run_alone("new", "true"), 0)

    def test_done_tasks_beyond_this_jobs_own(self) -> None:
        self.assert_hands_on(self.leave_one_host_and_a_spare(tasks=1))

    def test_a_drain_is_refused_until_a_disk_that_stays_has_room(self) -> None:
        (disk := self.folder / "new").mkdir()
        if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m,mode=700", "none", disk], capture_output=True).returncode:
            self.skipTest("a small file system cannot be mounted")
        self.addCleanup(subprocess.run, ["umount", "--lazy", disk])
        (disk / "filler").write_bytes(bytes(1 << 20))
        job = self.leave_one_host_and_a_spare(tasks=5, HALYARD_STARTUP_TIMEOUT="15s")
        self.assertIn("which tasks are done; keep the machine", self.drain(job).stderr)
        (disk / "filler").unlink()
        self.assert_hands_on(job)


class Placing(TaskTest):
    def test_the_pool_is_filled_and_nobody_is_overloaded(self) -> None:
        pool = self.pool(Shape(hosts=3, slots=4, tasks=16, ranks=3), held=range(4))
        pool.await_held(range(4))
        self.assertEqual([len({mark.machine for mark in pool.marks("held", task)}) for task in range(4)], [1, 1, 1, 3])
        pool.finish()
        alive = Counter()
        for mark in sorted(pool.marks("started") + pool.marks("finished"), key=lambda mark: mark.time):
            alive[mark.machine] += 1 if mark.event == "started" else -1
            self.assertLessEqual(alive[mark.machine], 4)

    def test_a_machine_that_joins_is_given_work(self) -> None:
        pool = self.pool(Shape(hosts=3, slots=2, tasks=6, ranks=2), held=range(4))
        pool.await_held(range(3))
        pool.start_machine(3, joins=True)
        pool.await_held([3])
        self.assertEqual({mark.machine for mark in pool.marks("held", 3)}, {3})
        pool.finish()

    def test_top_counts_the_tasks_and_shows_the_ranks_of_one(self) -> None:
        pool = self.pool(Shape(hosts=3, slots=2, tasks=9, ranks=3), held=[3, 4])
        pool.await_held([3, 4])

        def top(*options: str) -> str:
            return subprocess.check_output([pool.halyard, "top", "--count", "1", *options], env=pool.environment, text=True)
        until(lambda: {row["task"] for row in json.loads(top("--json"))["here"]} == {3, 4}, top)
        shown = json.loads(top("--json"))
        self.assertEqual(shown["tasks"], {"done": 3, "running": 2, "waiting": 4, "failed": 0})
        self.assertGreater(shown["seconds_left"], 0)
        self.assertRegex(top(), "3 done, 2 running, 4 waiting, 0 failed; about .* left")
        task = shown["here"][0]
        self.assertCountEqual([rank["pid"] for rank in json.loads(top("--json", "--job", task["job"]))["ranks"]],
                              [mark.pid for mark in pool.marks("held", task["task"])])
        pool.finish()

    def test_top_follows_a_task_through_a_restart(self) -> None:
        pool = self.pool(Shape(hosts=1, slots=2, tasks=1, ranks=2), held=[0])
        pool.await_held([0])
        first = pool.marks("held")[0]
        top = pool.start("top", None, ["top", "--json", "--count", 0, "--interval", "50ms", "--pid", first.pid])
        top.wait_for(f'"pid":{first.pid}')
        os.kill(first.pid, signal.SIGKILL)
        pool.await_held([0], incarnation=1)
        top.wait_for(f'"pid":{pool.marks("held")[-1].pid}')
        pool.finish()

    def test_ctrl_c_ends_the_whole_pool(self) -> None:
        pool = self.pool(Shape(hosts=3, slots=2, tasks=9, ranks=2), held=range(3))
        pool.await_held(range(3))
        pool.launchers[1].process.send_signal(signal.SIGINT)
        self.assertEqual([launcher.wait() for launcher in pool.launchers.values()], [130] * 3)
        self.assertEqual(len(pool.marks("started")), 6)


class Failing(TaskTest):
    def steps_resumed(self, pool: Pool) -> dict[int, list[int]]:
        return {task: [mark.step for mark in marks if mark.rank == 0] for task, marks in pool.by_task("resumed").items()}

    def test_a_killed_rank_restarts_only_its_task_from_its_checkpoint(self) -> None:
        pool = self.pool(Shape(hosts=3, slots=2, tasks=3, ranks=3), held=[0, 1])
        pool.await_held([0, 1])
        os.kill(pool.marks("held", 1)[0].pid, signal.SIGKILL)
        pool.await_held([1], incarnation=1)
        pool.finish()
        self.assertEqual(self.steps_resumed(pool), {0: [0], 1: [0, 30], 2: [0]})

    def lose_the_host_of_task_0(self, every: int, resumed_at: int) -> None:
        pool = self.pool(Shape(hosts=4, slots=2, tasks=5, ranks=2, every=every), held=range(4))
        pool.await_held(range(4))
        pool.crash(pool.marks("held", 0)[0].machine)
        pool.finish()
        self.assertEqual(self.steps_resumed(pool), {0: [0, resumed_at], 1: [0], 2: [0], 3: [0], 4: [0]})

    def test_a_task_survives_its_only_host(self) -> None:
        self.lose_the_host_of_task_0(every=10, resumed_at=30)

    def test_a_task_survives_its_only_host_before_its_first_save(self) -> None:
        self.lose_the_host_of_task_0(every=1000, resumed_at=0)

    def test_a_drain_and_a_notice_move_only_their_hosts_tasks(self) -> None:
        pool = self.pool(Shape(hosts=5, slots=2, tasks=5, ranks=2, steps=400, step_us=5000, every=1000), held=range(5))
        pool.await_held(range(5))
        drained, noticed = (pool.marks("held", task)[0].machine for task in (1, 2))
        pool.launchers[noticed].process.terminate()
        with subprocess.Popen([pool.halyard, "drain", str(drained)], env=pool.environment) as drain:
            pool.await_matches(r"host \d is leaving", 2)
            pool.release()
        self.assertEqual((drain.returncode, pool.launchers.pop(noticed).wait()), (0, 143))
        pool.finish()
        resumed = self.steps_resumed(pool)
        self.assertEqual([len(resumed[task]) for task in range(5)], [1, 2, 2, 1, 1])
        self.assertGreater(min(resumed[1][1], resumed[2][1]), 300)


class Shrinking(TaskTest):
    def test_a_pool_that_fits_no_task_any_more_says_so(self) -> None:
        pool = self.enterContext(Pool(self.folder, Shape(hosts=3, slots=1, tasks=3, ranks=3)))
        pool.environment["HALYARD_STARTUP_TIMEOUT"] = "10s"
        pool.hold([1])
        pool.start_all().await_held([1])
        pool.crash(2)
        pool.await_exit(HANG_SECONDS, success=False)
        self.assertRegex(pool.launchers[0].out.splitlines()[-1], "no room for a task of 3 ranks.* 1 of 3 tasks are done")


class DeathOfThePool(TaskTest):
    def die_and_resume(self, disks: str, lost_disk: str | None = None) -> None:
        pool = self.pool(Shape(hosts=4, slots=2, tasks=12, ranks=4), held=[2, 7], disks=disks)
        pool.await_held([2, 7])
        until(lambda: len(pool.announced()) == 6, "six tasks to be done")
        if lost_disk:
            until(lambda: len(self.ledgers()) == 1, "every disk to say the same")
        pool.crash(*range(4))
        if lost_disk:
            shutil.rmtree(self.folder / lost_disk)
        pool.start_all().finish()
        self.assertCountEqual([(mark.task, mark.step) for mark in pool.marks("resumed") if mark.rank == 0],
                              [(task, 0) for task in range(12)] + [(2, 30), (7, 30)])
        self.assertIn("tasks: 12 done", pool.output())

    def test_a_notice_to_every_host_saves_the_tasks_that_run(self) -> None:
        pool = self.pool(Shape(hosts=3, slots=2, tasks=3, ranks=3, steps=400, step_us=5000, every=1000), held=[0, 1], disks="disk{}")
        pool.await_held([0, 1])
        for launcher in pool.launchers.values():
            launcher.process.terminate()
        pool.await_matches(r"host \d is leaving", 3)
        pool.release()
        self.assertEqual([launcher.wait() for launcher in pool.launchers.values()], [143] * 3, pool)
        pool.start_all().finish()
        self.assertEqual({mark.task for mark in pool.marks("resumed") if mark.step > 300}, {0, 1})

    def ledgers(self) -> set[bytes]:
        try:
            return {file.read_bytes() for file in self.folder.glob("disk*/done-tasks-*")}
        except FileNotFoundError:
            return set()  # one is being replaced

    def test_with_a_shared_directory(self) -> None:
        self.die_and_resume("disk")

    def test_with_local_disks(self) -> None:
        self.die_and_resume("disk{}")

    def test_with_local_disks_of_which_one_is_lost(self) -> None:
        self.die_and_resume("disk{}", lost_disk="disk0")


if __name__ == "__main__":
    unittest.main()
