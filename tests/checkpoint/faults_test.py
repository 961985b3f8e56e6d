"""The promise Saved, under kills and damaged files. The workload checks each restored byte, and this judges its record.

CHECKPOINT_FAULTS sets the number of faults in each RandomKills test, and CHECKPOINT_SEED their seed.
"""
import contextlib
import os
import random
import re
import shutil
import signal
import subprocess
import tempfile
import time
import unittest
from collections import Counter, defaultdict
from pathlib import Path

from harness import Job, send_signal, test_program, until

LONGEST = 240  # seconds, under a sanitizer on a busy machine
COPIES = 1


class Workload(Job):
    """A job of workload.cc. An argument that is a function gives each host's own value, and a list gives several.
    `options` are the launchers', and may be a function too."""

    def __init__(self, ranks, hosts=1, restarts=0, environment=None, options=(), workload="checkpoint_workload", **arguments):
        super().__init__(hosts, ranks, environment=environment)
        self._read, self._events = Counter(), defaultdict(list)
        for host in range(hosts):
            values = {name: value(host) if callable(value) else value for name, value in arguments.items()}
            words = [f"{name}={each}" for name, value in values.items()
                     for each in (value if isinstance(value, list) else [value])]
            self.start(host, None, ["run", "-n", ranks, "--restarts", restarts, *[*self.host_arguments(host), "--mixed"] * (hosts > 1),
                                    *(options(host) if callable(options) else options), "--", test_program(workload), *words])

    def events(self, kind):
        """The rank and the rest of each such line. One rank's are in order."""
        for host, launcher in self.launchers.items():
            new = launcher.out[self._read[host]:]
            self._read[host] += new.rfind("\n") + 1
            for rank, found, rest in re.findall(r"^(\d+) (\w+) ?(.*)\n", new, re.M):
                self._events[found].append((int(rank), rest))
        return self._events[kind]

    def restores(self, rank):
        return [(int(rest.split()[0]), rest.split()[1]) for each, rest in self.events("restored") if each == rank]

    def has_restored_without(self, pids):
        """With `shows_pid`: whether the ranks' latest restores are of one incarnation, which has none of these processes."""
        latest = [rest.split() for rest in dict(self.events("process")).values()]
        return len({incarnation for _, incarnation in latest}) == 1 and pids.isdisjoint(int(pid) for pid, _ in latest)

    def latest_restores(self):
        return {self.restores(rank)[-1] for rank in range(self.ranks)}

    def newest_saved(self):
        return max((int(rest.split()[0]) for _, rest in self.events("saved")), default=-1)

    def until(self, condition, what):
        until(lambda: condition() or any(each.exited for each in self.launchers.values()),
              lambda: f"{what}: {str(self)[-3000:]}", LONGEST, interval=0.002)
        assert condition(), f"the job ended before {what}: {str(self)[-3000:]}"

    def await_save_after(self, step):
        """Waits for every rank's report, since then all that they printed earlier has arrived too."""
        self.until(lambda: len({rank for rank, rest in self.events("saved") if int(rest.split()[0]) > step}) == self.ranks,
                   f"a save after step {step}")

    def kill_and_await_restore(self, *ranks):
        """Returns the newest step that had been reported as saved."""
        saved, counts = self.newest_saved(), [len(self.restores(rank)) for rank in range(self.ranks)]
        self.kill(*ranks)
        self.until(lambda: all(len(self.restores(rank)) > count for rank, count in enumerate(counts)), "a restore")
        return saved

    def ranks_on(self, *hosts):
        share = self.ranks // self.hosts
        return [host * share + each for host in hosts for each in range(share)]

    def finish(self):
        self.await_exit(LONGEST)
        assert {rank for rank, _ in self.events("done")} == set(range(self.ranks)), str(self)[-3000:]
        return self

    def fail(self):
        """Waits for the job to fail, and returns each rank's error."""
        self.await_exit(LONGEST, success=False)
        errors = dict(self.events("error"))
        assert set(errors) == set(range(self.ranks)) and not self.events("WRONG"), str(self)[-3000:]
        return list(errors.values())


class Test(unittest.TestCase):
    def setUp(self):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.stop = self.folder / "stop"

    def start(self, *arguments, **more):
        return self.enterContext(Workload(*arguments, **more))

    def finish(self, job):
        self.stop.touch()
        job.finish()
        self.stop.unlink()

    def assert_restored(self, job, at_least, origin="memory"):
        self.assertEqual(len(job.latest_restores()), 1, str(job)[-3000:])
        step, found = job.latest_restores().pop()
        self.assertTrue(found == origin and step >= at_least, f"{step} from {found}, but {at_least} was saved")


class Losses(Test):
    def lose_hosts(self, hosts, pairs, **more):
        job = self.start(2 * hosts, hosts, restarts=99, every=20, step_us=500, stop=self.stop, **more)
        for pair in pairs:
            job.await_save_after(job.newest_saved() + 20)
            self.assert_restored(job, job.kill_and_await_restore(*job.ranks_on(*pair)))
        self.finish(job)

    def test_the_default_survives_any_two_hosts_at_once(self):
        self.lose_hosts(6, [(0, 1), (5, 0), (1, 4), (2, 4)])

    def test_on_three_hosts_it_survives_two(self):
        self.lose_hosts(3, [(0, 1), (1, 2)])

    def test_one_copy_survives_two_adjacent_hosts(self):
        self.lose_hosts(4, [(0, 1), (3, 0)], redundancy=COPIES, hosts_lost=1)

    def test_a_checkpoint_outlasts_a_second_failure_before_the_next_one(self):
        job = self.start(4, restarts=2, every=1000, step_us=500, stop=self.stop, redundancy=COPIES, hosts_lost=1,
                         die=["2,0,saved,1,0", "0,1,restored,1,0"])
        job.until(lambda: len(job.restores(0)) == 3, "two restores")
        self.assertEqual(job.restores(0)[1:], [(1000, "memory")] * 2)
        self.finish(job)

    def test_a_checkpoint_survives_though_a_member_dies_as_soon_as_it_knows_that_it_was_saved(self):
        job = self.start(3, restarts=1, every=1, steps=5, die="0,0,saved,2,0",
                         environment={"HALYARD_PATHS": "tcp", "HALYARD_IMPAIR": "delay=30ms"}).finish()
        self.assert_restored(job, 2)

    def test_a_job_that_has_called_the_plain_init_recovers_too(self):
        self.start(3, restarts=1, steps=5, plain_init=1, die="1,0,setup,0,0").finish()

    def test_a_checkpoint_survives_the_death_of_any_of_the_ranks_or_all(self):
        for ranks, victims in (6, (1, 2, 4)), (3, (0, 1, 2)):
            job = self.start(ranks, restarts=3, every=20, step_us=500, stop=self.stop)
            job.await_save_after(0)
            self.assert_restored(job, job.kill_and_await_restore(*victims))
            self.finish(job)

    def test_no_loop_ends_well_if_one_members_body_does_not(self):
        self.start(3, every=20, steps=5, own_error_at_rank=1).fail()

    def test_nor_if_one_gives_up_after_a_restart_before_anybody_has_entered_the_body(self):
        self.start(3, restarts=1, steps=5, die="2,0,setup,0,0", gives_up_after_a_restart=2).fail()

    def test_nor_if_another_member_gives_up_without_entering_the_loop(self):
        self.start(2, restarts=1, steps=5, die="1,0,setup,0,0", gives_up_at_rank=0).fail()

    def test_nor_if_that_member_has_finished_only_an_earlier_loop(self):
        self.start(2, restarts=1, steps=5, earlier_loop=1, die="1,0,loop,0,0", gives_up_at_rank=0).fail()

    def test_but_it_does_if_the_others_have_finished_the_loop(self):
        self.start(3, restarts=1, steps=5, die="1,0,finished,0,0").finish()

    def test_an_earlier_loop_is_not_given_a_later_loops_state(self):
        self.assert_restored(self.start(3, restarts=1, every=10, steps=50, earlier_loop=1, die="2,0,saved,2,0").finish(), 20)

    def test_two_loops_that_a_restart_could_not_tell_apart_are_refused_though_nothing_fails(self):
        for error in self.start(3, every=10, steps=50, earlier_loop=1, same_names=1).fail():
            self.assertIn("give each its own name or description", error)

    def test_a_failure_during_set_up_or_before_the_first_checkpoint_goes_back_to_the_initial_state(self):
        for death in "0,0,setup,0,0", "2,0,setup,1,0", "1,0,loop,0,0", "0,0,loop,0,300", "3,0,step,7,0":
            job = self.start(4, restarts=1, every=10**9, step_us=200, stop=self.stop, die=death)
            job.until(lambda: any(rest.endswith(" 1") for _, rest in job.events("restored")), "the restart")
            self.finish(job)
            self.assertEqual(job.latest_restores(), {(0, "start")}, death)

    def test_a_restart_that_keeps_other_memory_is_refused_everywhere(self):
        wrapper = self.folder / "wrapper"
        wrapper.write_text(f'#!/bin/sh\n[ $HALYARD_RANK != 1 ] || mkdir "$0.ran" 2>/dev/null || more=bytes=8000\n'
                           f'exec {test_program("checkpoint_workload")} every=10 die=1,0,saved,2,0 $more\n')
        job = self.start(3, hosts=0)
        job.start(0, None, ["run", "-n", 3, "--restarts", 1, "--", "sh", wrapper])
        for error in job.fail():
            self.assertIn("[ranks disagree] at rank 1, the checkpoint holds", error)

    def test_a_paused_rank_that_wakes_after_it_was_found_to_have_failed_changes_nothing(self):
        job = self.start(4, restarts=1, every=1, stop=self.stop, directory=self.folder / "saved")
        job.await_save_after(5)
        saved, pid = job.newest_saved(), job.pid_of(2)
        job.pause(2)
        job.until(lambda: job.events("interrupted"), "the pause is noticed")
        send_signal([pid], signal.SIGCONT)
        job.until(lambda: all(len(job.restores(rank)) == 2 for rank in range(4)), "a restore")
        self.assert_restored(job, saved)
        self.finish(job)


class LostHosts(Test):
    def lose_too_many(self, **more):
        """Returns the newest step that had been reported as saved."""
        self.job = job = self.start(7, 7, restarts=3, every=20, step_us=500, stop=self.stop, hosts_lost=1,
                                    environment={"HALYARD_STARTUP_TIMEOUT": "8s"}, **more)
        job.await_save_after(0)
        saved = job.newest_saved()
        lost = [job.launchers.pop(host) for host in (1, 2, 4)]
        for number in signal.SIGSTOP, signal.SIGKILL:
            for launcher in lost:
                launcher.signal_all(number)
        return saved

    def await_restore(self):
        self.job.until(lambda: all(len(self.job.restores(rank)) > 1 for rank in range(7)), "a restore")

    def test_every_member_is_told_when_too_much_is_lost(self):
        self.lose_too_many()
        for error in self.job.fail():
            self.assertRegex(error, r"\[no checkpoint\] the checkpoint of step \d+ has been lost")

    def test_the_loop_can_start_again_instead(self):
        self.lose_too_many(start_again=1)
        self.await_restore()
        self.assertEqual(self.job.latest_restores(), {(0, "lost")})
        self.finish(self.job)
        self.assertIn("starting again from the initial state", str(self.job))

    def test_or_the_directory_serves(self):
        saved = self.lose_too_many(directory=self.folder / "saved")
        self.await_restore()
        self.assert_restored(self.job, saved, "directory")
        self.finish(self.job)


class RandomKills(Test):
    """With a checkpoint at every other step, a save is nearly always under way. In half of the rounds a second host
    goes a moment after the first, during the restart or the restore."""

    def attack(self, ranks, hosts, **more):
        dice = random.Random(int(os.environ.get("CHECKPOINT_SEED", 1)))
        job = self.start(ranks, hosts, restarts=9999, every=2, stop=self.stop, shows_pid=1, **more)
        units = [job.ranks_on(host) for host in range(hosts)] if hosts > 1 else [[rank] for rank in range(ranks)]
        job.await_save_after(0)
        faults, recovery_seconds = 0, 0.05
        while faults < int(os.environ.get("CHECKPOINT_FAULTS", 15)):
            first, second = dice.sample(units, 2)
            time.sleep(dice.uniform(0, 0.01))
            saved, marks = job.newest_saved(), [len(job.restores(rank)) for rank in range(ranks)]
            gone, began = {job.pid_of(rank) for rank in range(ranks)}, time.monotonic()
            job.kill(*first)
            twice = dice.random() < 0.5
            if twice:
                time.sleep(max(0, began + dice.uniform(0, 1.1 * recovery_seconds) - time.monotonic()))
                pids = [pid for each in job.launchers.values() for rank in second for pid in each.pids_of(rank)]
                send_signal(pids, signal.SIGKILL)
                gone.update(pids)
            job.until(lambda: job.has_restored_without(gone), "every rank has restored")
            if not twice:
                recovery_seconds = time.monotonic() - began
            job.await_save_after(job.newest_saved() + 2)
            for rank, mark in enumerate(marks):
                self.assertTrue(job.restores(rank)[mark:], f"rank {rank} never restored")
                for step, origin in job.restores(rank)[mark:]:
                    # Only a save that was cut short can have reached the directory and not the hosts.
                    is_fair = origin == "memory" or origin == "directory" and all(
                        int(rest.split()[0]) != step for _, rest in job.events("saved"))
                    self.assertTrue(step >= saved and is_fair, f"{step} from {origin}, but {saved} was saved")
            self.assert_restored(job, saved, origin)
            faults += 1 + twice
        self.finish(job)

    def test_on_one_host(self):
        self.attack(7, 1, bytes=400_000)

    def test_on_several_hosts_with_a_directory(self):
        self.attack(10, 5, directory=self.folder / "saved")

    def test_with_copies_on_a_bad_network(self):
        self.attack(4, 1, redundancy=COPIES,
                    environment={"HALYARD_PATHS": "tcp", "HALYARD_IMPAIR": "drop=0.01,dup=0.01,jitter=300us"})


class Directories(Test):
    def setUp(self):
        super().setUp()
        self.saved = self.folder / "new" / "saved"

    def run_to(self, steps, ranks=4, **more):
        return self.start(ranks, **{"every": 10, "steps": steps, "directory": self.saved} | more)

    def resumed(self, **more):
        return self.run_to(35, **more).finish().latest_restores()

    def file(self, member, step):
        return max(self.saved.glob(f"*/members/{member}/*-step-{step}.part"))

    def test_a_new_job_resumes_and_two_checkpoints_are_kept(self):
        self.assertEqual(self.resumed(), {(0, "start")})
        self.assertEqual(sorted(path.name.split("step-")[-1] for path in self.saved.rglob("*.part")),
                         ["20.part"] * 4 + ["30.part"] * 4)
        self.assertEqual(self.resumed(), {(30, "directory")})

    def test_a_job_that_is_killed_while_it_writes_resumes_from_what_it_had_reported(self):
        dice, saved = random.Random(2), 0
        for _ in range(8):
            job = self.start(4, every=1, directory=self.saved)
            job.await_save_after(saved + 3)
            self.assert_restored(job, saved, "directory" if saved else "start")
            time.sleep(dice.uniform(0, 0.02))
            job.kill(*range(4))
            job.await_exit(LONGEST, success=False)
            saved = job.newest_saved()

    def test_a_torn_corrupt_or_missing_file_falls_back_to_the_checkpoint_before(self):
        def flip(path, at):
            data = bytearray(path.read_bytes())
            data[at] ^= 1
            path.write_bytes(data)

        for damage in (lambda path: os.truncate(path, 5000), lambda path: os.truncate(path, 0), Path.unlink,
                       lambda path: flip(path, 30), lambda path: flip(path, -1),
                       lambda path: shutil.copy(self.file(2, 20), path)):
            shutil.rmtree(self.saved, ignore_errors=True)
            self.resumed()
            damage(self.file(2, 30))
            self.assertEqual(self.resumed(), {(20, "directory")})

    def test_with_both_damaged_no_member_gets_a_mixture(self):
        self.resumed()
        self.file(1, 30).unlink()
        self.file(3, 20).unlink()
        self.assertEqual({error.split("]")[0] for error in self.run_to(35).fail()}, {"[no checkpoint"})
        self.assertEqual(self.resumed(start_again=1), {(0, "lost")})

    def test_another_model_size_or_program_is_refused_by_name_and_its_files_stay(self):
        self.resumed(description="salt dome")
        before = {path: path.read_bytes() for path in self.saved.rglob("*-step-*")}
        for words, more in (("is of 'salt dome', and this run is of 'reef'", {"description": "reef"}),
                            ("a group of 4 ranks, and this one has 3", {"ranks": 3}),
                            ("a group of 4 ranks, and this one has 5", {"ranks": 5}),
                            ("holds state (100000 bytes), and this member keeps state (8000 bytes)", {"bytes": 8000}),
                            ("the program 'checkpoint_workload', and this is 'heat'", {"program": "heat"})):
            for error in self.run_to(35, **{"description": "salt dome"} | more).fail():
                self.assertRegex(error, rf"\[ranks disagree\] .*{self.saved}/\S+-step-30\S* .*{re.escape(words)}")
        self.assertEqual({path: path.read_bytes() for path in self.saved.rglob("*-step-*")}, before)

    def test_every_member_learns_why_a_restore_is_refused_though_the_first_to_know_exits_at_once(self):
        self.resumed()
        hasty = {"exit_at_once": 1, "environment": {"HALYARD_PATHS": "tcp", "HALYARD_IMPAIR": "delay=30ms"}}
        for error in self.run_to(35, description="another", **hasty).fail():
            self.assertIn("this run is of 'another'", error)
        self.file(1, 30).unlink()
        self.file(3, 20).unlink()
        self.assertEqual({error.split("]")[0] for error in self.run_to(35, **hasty).fail()}, {"[no checkpoint"})

    def test_two_objects_cannot_share_a_directory_and_a_name(self):
        for error in self.run_to(35, others=2, same_names=1).fail():
            self.assertIn("give each its own name", error)

    def test_a_directory_that_cannot_be_made_is_an_error_everywhere(self):
        self.saved.parent.write_text("a file")
        for error in self.run_to(35).fail():
            self.assertIn("cannot use the checkpoint directory", error)

    def local_disks(self, shift=0):
        return {"ranks": 10, "hosts": 5, "directory": [],
                "options": lambda host: ["--checkpoint-dir", self.saved / str((host + shift) % 5)]}

    def test_where_each_host_has_its_own_directory_two_may_come_back_empty(self):
        self.resumed(**self.local_disks())
        for host in 0, 1:
            shutil.rmtree(self.saved / str(host))
        self.assertEqual(self.resumed(**self.local_disks()), {(30, "directory")})

    def test_and_the_machines_may_come_back_under_other_indices(self):
        self.resumed(**self.local_disks())
        for shift in 1, 3:
            shutil.rmtree(self.saved / "2")
            self.assertEqual(self.resumed(**self.local_disks(shift)), {(30, "directory")})
        self.assertLessEqual(len({path.name.split(".")[0] for path in self.saved.rglob("*.part")}), 2, "older files were left behind")


class FullDisk(Test):
    def setUp(self):
        super().setUp()
        self.disk = self.folder / "disk"
        self.disk.mkdir()
        if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2m", "none", self.disk], capture_output=True).returncode:
            self.skipTest("this needs root, to mount a small file system")
        self.addCleanup(subprocess.run, ["umount", "--lazy", self.disk])
        self.start(3, every=10, steps=25, directory=self.disk).finish()
        self.before = {path: path.read_bytes() for path in self.disk.rglob("*-step-*")}
        free = shutil.disk_usage(self.disk).free
        (self.disk / "filler").write_bytes(bytes(free - 150_000))  # room for one member's file, and half of another's

    def test_it_is_an_error_everywhere_and_spoils_no_older_checkpoint(self):
        for error in self.start(3, every=10, steps=95, directory=self.disk).fail():
            self.assertRegex(error, r"\[no resources\] rank \d on host 0 cannot write .*No space left on device")
        self.assertEqual({path: path.read_bytes() for path in self.disk.rglob("*-step-*")}, self.before)
        (self.disk / "filler").unlink()
        self.assertEqual(self.start(3, every=10, steps=25, directory=self.disk).finish().latest_restores(),
                         {(20, "directory")})

    def test_a_program_that_ignores_the_error_finishes_well(self):
        job = self.start(3, every=1, stop=self.stop, directory=self.disk, ignore_full_disk=1)
        job.until(lambda: len({rank for rank, _ in job.events("ignored")}) == 3, "the error at every rank")
        self.finish(job)

    def test_a_shared_directory_is_not_taken_for_a_local_one(self):
        with contextlib.suppress(OSError), open(self.disk / "rest", "wb", buffering=0) as rest:
            while True:
                rest.write(bytes(4096))
        job = self.start(3, every=10, step_us=500, stop=self.stop, directory=self.disk, ignore_full_disk=1)
        job.until(lambda: job.events("ignored"), "the error")
        (self.disk / "filler").unlink()
        job.until(lambda: any(rest.endswith(" 1") for _, rest in job.events("saved")), "a save to the directory")
        self.finish(job)
        self.assertLess(max(path.stat().st_size for path in self.disk.rglob("*.part")), 110_000)

    def test_a_program_may_go_on_with_memory_alone_and_the_directory_catches_up(self):
        job = self.start(3, restarts=1, every=10, step_us=500, stop=self.stop, directory=self.disk, ignore_full_disk=1)
        job.until(lambda: len({rank for rank, _ in job.events("ignored")}) == 3, "the error at every rank")
        job.await_save_after(40)
        self.assert_restored(job, job.kill_and_await_restore(1))
        (self.disk / "filler").unlink()
        job.until(lambda: any(rest.endswith(" 1") for _, rest in job.events("saved")), "a save to the directory")
        job.await_save_after(job.newest_saved() + 100)
        self.finish(job)


if __name__ == "__main__":
    unittest.main()
