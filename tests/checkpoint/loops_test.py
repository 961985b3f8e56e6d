"""The checkpoint loop ends, saves and recovers, whatever the pace of its steps and wherever a failure falls."""
import unittest

from cases import Test
from harness import until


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

    def test_replacements_that_make_the_object_after_recovering_are_not_told_that_nothing_was_saved(self):
        job = self.job(3, restarts=3, case="late_object", every=10, step_ms=1, stop=self.stop)
        job.await_save_after(0)
        job.kill(0, 1, 2)
        self.stop.touch()
        self.assert_fails(job, "no checkpoint")

    def test_nor_if_they_have_made_and_recovered_a_child_group_too(self):
        job = self.job(3, restarts=3, case="late_object", child=1, every=10, step_ms=1, stop=self.stop)
        job.await_save_after(0)
        job.kill(0, 1, 2)
        self.stop.touch()
        self.assert_fails(job, "no checkpoint")


class LoopsOfAChild(Test):
    def finish(self, **more):
        self.job(4, {"a": 0, "b": 1}, restarts=1, case="two_loops_within", ended=self.folder / "ended",
                 environment={"HALYARD_PATHS": "tcp", "HALYARD_IMPAIR": "delay=20ms"}, **more).finish()

    def test_one_that_is_held_back_at_the_end_leaves_when_it_is_called_again(self):
        self.finish()

    def test_so_it_does_if_the_program_has_recovered_the_child_too(self):
        self.finish(recovers_child=1)


class Batches(Test):
    def test_a_step_that_saves_nothing_waits_for_no_member(self):
        job = self.job(2, case="batches", every=100)
        until(lambda: job.events("done"), "the last batch", 10)


class LaterLoops(Test):
    def test_a_replacement_gets_the_state_from_which_its_predecessor_began(self):
        for machines, more in (None, {"kill_at": 0}), ({"a": 0, "b": 1}, {"kill_at": 7, "kills": 3, "directory": "saved"}):
            job = self.job(4, machines, restarts=3, case="carried", every=100, **more).finish()
            self.assertEqual({restore for rank in range(4) for restore in job.restores(rank)}, {(0, "start")})
            self.assertNotIn("warning", job.launchers["a"].err)
        self.assertEqual(self.files("a", "b"), {})

    def test_or_a_warning_if_that_had_not_begun(self):
        job = self.job(4, restarts=1, case="carried", every=100, between=1)
        job.await_exit(120, success=True)
        self.assertIn("the replacement of rank 1 begins a loop from its own memory", job.launchers["a"].err)


class FailureBetweenLoops(Test):
    def test(self):
        self.job(4, restarts=1, case="carried", every=100, between=1).finish()


class WriteBeforeAReplacementsLoop(Test):
    """A known bug."""

    def test(self):
        self.job(2, restarts=1, case="written_in_a_lost_step", every=100, early=1, world=1).finish()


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

    def test_nor_if_it_lands_before_the_replacements_first_call(self):
        self.job(2, restarts=1, case="written_in_a_lost_step", every=100, early=1).finish()

    def test_a_member_that_ends_early_is_still_told(self):
        job = self.job(3, case="ends_early", every=10, steps=150, symmetric=1)
        job.await_exit(120, success=False)
        self.assertIn("[ranks disagree]", "".join(error for _, error in job.events("error")))


class SymmetricPipelines(Test):
    def expect_an_end(self, timeout, **more):
        job = self.job(3, case="pipeline", every=10, steps=200, environment={"HALYARD_STARTUP_TIMEOUT": timeout}, **more).finish()
        self.assertIn("has waited in vain", job.launchers["a"].err)

    def test_one_whose_members_cannot_meet_at_a_save_goes_on_with_a_warning(self):
        self.expect_an_end("1000s")

    def test_so_does_one_that_polls(self):
        self.expect_an_end("8s", polls=1)


class TimedSymmetricPipelines(Test):
    def test_the_members_are_let_go_before_a_wait_times_out_and_later_objects_do_not_wait_again(self):
        job = self.job(2, case="pipeline", every=10, steps=50, limit_ms=6000, shots=3).finish()
        self.assertEqual(job.launchers["a"].err.count("has waited in vain"), 2, job)

    def test_so_they_are_if_the_wait_is_short(self):
        self.job(2, case="pipeline", every=10, steps=50, limit_ms=1000).finish()


class ShortWaitBesideASnapshot(Test):
    def test(self):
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

    def test_a_thread_that_is_told_of_a_lost_reply_after_the_recovery_does_not_end_the_loop(self):
        self.job(4, restarts=1, case="prefetches", every=10, environment={"HALYARD_PATHS": "tcp"}).finish()


class LikeGroups(Test):
    def test_a_replacement_in_the_loop_of_an_earlier_group_is_refused(self):
        job = self.job(3, restarts=1, case="like_groups", every=10)
        job.until(lambda: job.events("WRONG") or len(job.events("error")) == 3, "the error at every rank")
        self.assertFalse(job.events("WRONG"))
        self.assertIn("give each loop its own description", job.events("error")[0][1])

    def test_one_that_makes_every_group_and_skips_the_loop_is_not(self):
        self.job(3, restarts=1, case="like_groups", every=10, skips=1).finish()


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


class ShotsWithGroupsAndThreads(Shots):
    def test_groups_that_are_made_first_if_only_the_victim_has_passed(self):
        job = self.shots(victim=0, groups_first=1, idle_thread=1)
        until(lambda: job.events("done"), "the second shot's end", 20)


class ShortOfMemory(Test):
    def test_a_program_that_ignores_the_error_does_not_recover_for_ever(self):
        job = self.job(2, case="short_of_memory", every=10, ignore=1)
        job.until(lambda: len(job.restores(0)) > 5 or len(job.events("error")) == 2, "the error at every rank")
        self.assertLessEqual(len(job.restores(0)), 5)
        self.assert_fails(job, r"no resources\] at rank 1, ")


if __name__ == "__main__":
    unittest.main()
