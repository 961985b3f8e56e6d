"""The checkpoint loop ends, saves and recovers, whatever the pace of its steps and wherever a failure falls."""
import unittest

from cases import Test
from faults_test import LONGEST
from harness import Job, test_program, until


class Loops(Test):
    def test_checkpoints_go_on_when_the_steps_become_slower(self):
        job = self.job(3, case="slows_down")
        job.until(lambda: job.events("slow"), "the slow steps")
        job.await_save_after(1500)
        self.assertLess(job.newest_saved(), 1500 + 400)

    def test_a_member_that_ends_early_is_told_whatever_the_others_wait_for(self):
        for more in {"ring": 1, "steps": 101}, {"every": 10, "steps": 150}:
            job = self.job(3, case="ends_early", **more)
            job.await_exit(60, success=False)
            self.assertIn("[ranks disagree]", "".join(error for _, error in job.events("error")))

    def test_another_threads_exchanges_are_not_taken_for_steps(self):
        self.job(3, case="other_thread").finish()

    def test_one_death_as_a_loop_ends_is_survived_whether_or_not_another_loop_follows(self):
        for loops in 2, 1:
            self.job(4, {"a": 0, "b": 1}, restarts=1, case="two_loops", loops=loops, ended=self.folder / f"ended{loops}",
                     environment={"HALYARD_PATHS": "tcp", "HALYARD_IMPAIR": "delay=80ms"}).finish()

    def test_the_checkpoint_of_the_world_or_of_a_child_survives_the_death_of_every_member(self):
        for case in "plain", "within":
            job = self.job(3, restarts=3, case=case, every=10, step_ms=1, stop=self.stop)
            job.await_save_after(0)
            self.assert_restored(job, job.kill_and_await_restore(0, 1, 2))
            self.finish(job)


class Restarts(Test):
    def test_a_program_may_broadcast_its_model_in_the_set_up(self):
        job = self.job(6, {"a": 0, "b": 1, "c": 2}, restarts=2, case="broadcast_model", every=10).finish()
        self.assertEqual(job.restores(5), [(0, "start"), (30, "memory"), (60, "memory")])

    def test_a_survivor_flushes_its_streams_and_ends_quietly_whatever_its_threads_and_handlers_do(self):
        job = self.job(3, restarts=1, case="untidy", log=self.folder / "log").finish()
        self.assertEqual((self.folder / "log").read_text(), "buffered\n")
        self.assertFalse(job.events("error"))

    def test_without_restarts_the_loop_returns_the_error(self):
        job = self.job(3, case="broadcast_model", every=10)
        job.await_exit(LONGEST, success=False)
        self.assertEqual({rank for rank, error in job.events("error") if "peer failed: rank 1" in error}, {0, 2}, job)

    def test_status_0_means_that_the_last_save_was_made(self):
        self.job(3, restarts=1, case="dies_in_last_save", directory="saved").finish()
        self.assertTrue(list(self.folder.rglob("*-step-1.manifest")))

    def test_members_that_save_different_steps_keep_the_checkpoint_before(self):
        self.assertEqual(self.job(3, restarts=1, case="out_of_step", exit_at_once=1).finish().latest_restores(), {(5, "5")})


class Sigterm(Test):
    def test_only_the_resilient_init_leaves_sigterm_to_the_launcher_and_it_keeps_the_programs_handler(self):
        self.job(2, case="terminated").finish()
        self.job(2, case="terminated", handles_sigterm=1).finish()
        self.job(2, case="terminated", plain_init=1).await_exit(LONGEST, success=False)


class LoopsOfAChild(Test):
    def finish(self, **more):
        self.job(4, {"a": 0, "b": 1}, restarts=1, case="two_loops_within", ended=self.folder / "ended",
                 environment={"HALYARD_PATHS": "tcp", "HALYARD_IMPAIR": "delay=20ms"}, **more).finish()

    def test_a_death_as_the_first_ends_is_survived_if_a_restart_skips_it(self):
        self.finish()

    def test_and_if_it_does_not(self):
        self.finish(repeats=1)


class Batches(Test):
    def test_a_step_that_saves_nothing_waits_for_no_member(self):
        job = self.job(2, case="batches", every=100)
        until(lambda: job.events("done"), "the last batch", 10)


class LaterLoops(Test):
    def test_one_that_had_begun_gets_its_initial_state_though_the_loop_before_is_skipped(self):
        shared = self.folder / "saved"
        for machines, more in (None, {"kill_at": 0}), ({"a": 0, "b": 1}, {"kill_at": 7, "kills": 3, "directory": shared}):
            job = self.job(4, machines, restarts=3, case="carried", every=100, **more).finish()
            self.assertEqual({restore for rank in range(4) for restore in job.restores(rank)}, {(0, "start")})
            self.assertNotIn("warning", job.launchers["a"].err)

    def test_a_finished_loop_goes_on_from_its_latest_checkpoint(self):
        job = self.job(4, restarts=1, case="carried", every=8, between=1, keeps=1).finish()
        self.assertEqual(job.restores(1), [(0, "start"), (16, "memory"), (0, "start")])
        self.assertNotIn("warning", job.launchers["a"].err)

    def test_one_whose_object_was_destroyed_runs_again_with_a_warning(self):
        for every, warnings in (8, 1), (100, 0):  # one that never saved has lost nothing
            job = self.job(4, restarts=1, case="carried", every=every, between=1).finish()
            self.assertEqual(job.restores(1), [(0, "start")] * 3)
            self.assertEqual(job.launchers["a"].err.count("'loop-0' had been destroyed before the restart"), warnings, job)

    def test_an_inner_loop_is_known_by_the_step_of_the_outer_one(self):
        job = self.job(3, restarts=1, case="nested").finish()
        self.assertEqual(job.restores(1), [(0, "start")] * 4 + [(2, "memory"), (20, "memory"), (0, "start")])


class SymmetricState(Test):
    def test_no_write_of_a_neighbours_next_step_is_saved(self):
        for more in {}, {"by_pointer": 1}:
            self.job(4, restarts=1, case="tallies", every=10, steps=40, **more).finish()

    def test_nor_is_one_of_its_last_step_left_out(self):
        self.job(4, restarts=1, case="tallies", every=10, steps=40, quiet=1).finish()

    def test_a_write_that_lands_during_the_first_call_is_in_the_initial_state(self):
        self.job(3, restarts=1, case="written_before_the_loop", every=100).finish()

    def test_but_not_one_that_a_survivor_makes_in_a_step_that_is_lost(self):
        self.job(2, restarts=1, case="written_in_a_lost_step", every=100).finish()
        self.job(2, restarts=1, case="written_in_a_lost_step", every=100, world=1).finish()

    def test_a_member_that_ends_early_is_still_told(self):
        job = self.job(3, case="ends_early", every=10, steps=150, symmetric=1)
        job.await_exit(120, success=False)
        self.assertIn("[ranks disagree]", "".join(error for _, error in job.events("error")))


class SymmetricPipelines(Test):
    def expect_an_end(self, timeout, **more):
        job = self.job(3, case="pipeline", every=10, steps=200, environment={"HALYARD_STARTUP_TIMEOUT": timeout}, **more).finish()
        self.assertIn("has waited in vain", job.launchers["a"].err)
        self.assertFalse(job.events("saved"))

    def test_one_whose_members_cannot_meet_at_a_save_skips_it_with_a_warning(self):
        self.expect_an_end("1000s")

    def test_so_does_one_that_polls(self):
        self.expect_an_end("8s", polls=1)


class TimedSymmetricPipelines(Test):
    def test_the_members_are_let_go_before_a_wait_times_out_and_later_objects_do_not_wait_again(self):
        job = self.job(2, case="pipeline", every=10, steps=50, limit_ms=6000, shots=3).finish()
        self.assertEqual(job.launchers["a"].err.count("has waited in vain"), 2, job)

    def test_so_they_are_if_the_wait_is_short(self):
        self.job(2, case="pipeline", every=10, steps=50, limit_ms=1000).finish()

    def test_or_so_short_that_they_have_yet_to_say_that_they_wait(self):
        self.job(2, case="pipeline", every=10, steps=50, limit_ms=20).finish()


class LateForASnapshot(Test):
    def test(self):
        self.job(4, restarts=1, case="tallies", every=10, steps=28, late_ms=9000, environment={"HALYARD_STARTUP_TIMEOUT": "8s"}).finish()


class Interrupted(Test):
    def test_a_checkpoint_call_does_not_wait_for_a_member_that_has_finalized(self):
        for case in "gives_up", "extra_save":
            job = self.job(3, case=case)
            job.await_exit(30, success=False)
            self.assertRegex("".join(error for _, error in job.events("error")), "ranks disagree.* called halyard_finalize")

    def test_a_reply_that_another_thread_has_lost_does_not_end_the_job(self):
        self.job(4, restarts=1, case="prefetches", every=10, environment={"HALYARD_PATHS": "tcp"}).finish()


class LikeGroups(Test):
    def test_their_loops_need_descriptions_though_nothing_has_failed(self):
        self.assert_fails(self.job(3, case="like_groups", every=10), "give each its own name or description")

    def test_with_those_each_gets_its_own_state(self):
        self.job(3, restarts=1, case="like_groups", every=10, described=1).finish()


class Shots(Test):
    """A death as the first loop ends lets some through, and they make other objects for the next."""

    def shots(self, **arguments):
        return self.job(4, {"a": 0, "b": 1}, restarts=1, case="shots_with_objects", ended=self.folder / "ended",
                        environment={"HALYARD_PATHS": "tcp", "HALYARD_IMPAIR": "delay=20ms"}, **arguments)


class ShotsWithObjects(Shots):
    def test_halo_objects(self):
        self.shots(victim=2).finish()

    def test_halo_objects_if_only_the_victim_has_passed(self):
        self.shots(victim=0, idle_thread=1).finish()


class ShotsWithGroups(Shots):
    def test_groups_that_are_made_first(self):
        self.shots(victim=2, groups_first=1, idle_thread=1).finish()

    def test_groups_that_are_made_first_if_only_the_victim_has_passed(self):
        self.shots(victim=0, groups_first=1).finish()

    def test_groups_that_are_made_in_turn_if_only_the_victim_has_passed(self):
        self.shots(victim=0, own_group=1, idle_thread=1).finish()

    def test_the_same_for_groups_that_are_made_first_beside_another_thread(self):
        job = self.shots(victim=0, groups_first=1, idle_thread=1)
        until(lambda: job.events("done"), "the second shot's end", 20)


class ShortOfMemory(Test):
    def test_a_program_that_ignores_the_error_does_not_recover_for_ever(self):
        job = self.job(2, case="short_of_memory", every=10, ignore=1)
        job.await_exit(LONGEST, success=False)
        self.assertLessEqual(len(job.restores(0)), 5)
        self.assertIn("cannot reserve", dict(job.events("ignored"))[1])


class SlowCopy(Test):
    def test_a_failure_is_answered_before_the_whole_state_has_been_copied(self):
        for call in "save", "restore":
            with self.subTest(call), Job(1, 2, environment={"HALYARD_GRACE": "1000s"}) as job:
                run = job.start(0, None, ["run", "-n", 2, "--", test_program("checkpoint_slow_copy"), call])
                run.wait(LONGEST)
                self.assertIn("peer failed, and the copy stopped", run.out)


if __name__ == "__main__":
    unittest.main()
