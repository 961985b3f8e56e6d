"""At a limit, or after a mistake, an OpenSHMEM job goes on or ends with its reason. It neither hangs nor crashes."""
import unittest

from jobs_test import RESTARTED, Case, Job


class Room(Case):
    def test_a_split_without_room_returns_at_every_pe(self):
        self.ends(Job(4, "limits", "splits"), 0)

    def test_a_program_may_use_more_syncs_than_the_arena_has_room_for(self):
        self.ends(Job(2, "limits", "syncs", HALYARD_ARENA_SIZE="1GiB"), 0)

    def test_no_sync_is_dropped_while_another_thread_uses_it(self):
        self.ends(Job(2, "limits", "threads-syncs"), 0)

    def test_a_child_without_room_for_its_variables_says_so(self):
        self.ends(Job(1, "limits", "fork"), 0, "raise ulimit -v")


class Statics(Case):
    def test_each_segment_is_symmetric_and_a_constant_has_a_pointer(self):
        self.ends(Job(2, "large_limits", "segments"), 0)

    def test_a_put_to_a_large_constant_is_refused_at_its_caller(self):
        self.ends(Job(2, "large_limits", "put-to-a-constant"), 1, "PE 0: invalid argument")

    def test_a_fork_handler_from_before_the_library_was_opened_finds_its_variables(self):
        self.ends(Job(2, "opens_the_library"), 0)


class Leaving(Case):
    def test_a_pe_may_exec_after_shmem_finalize(self):
        for options, variables in ([], {"HALYARD_GRACE": "0", "HALYARD_PATHS": "tcp"}), (["--restarts", 1], {}):
            job = Job(3, "limits", "exec", options=options, **variables)
            self.assertEqual((job.status, job.output), (0, "processed\n"))

    def test_it_has_failed_if_the_others_initialize_again(self):
        self.ends(Job(3, "limits", "exec-alone", HALYARD_GRACE="0"), 1, "rank 0")

    def test_so_has_one_that_stays_stopped(self):
        self.ends(Job(3, "limits", "stop", HALYARD_GRACE="0"), 1, "rank 0")

    def test_pes_that_exit_apart_without_it_have_failed_but_finish_their_work(self):
        for ranks in 2, 5:
            self.ends(Job(ranks, "limits", "apart"), 1, "written", "every PE must call shmem_finalize")


class ErrorAfterExec(Case):
    def test_restarts_no_finished_work(self, how: str = "exec-error") -> None:
        job = Job(2, "limits", how, options=["--restarts", 1])
        self.ends(job, 3)
        self.assertNotIn(RESTARTED, job.output, "the finished work ran again")

    def test_nor_does_one_with_no_exec(self) -> None:
        self.test_restarts_no_finished_work("error")


class VainWaits(Case):
    def test_a_wait_ends_once_every_other_pe_finalizes(self):
        self.ends(Job(3, "limits", "vain-wait"), 1, "waiting")

    def test_a_pe_exits_with_its_last_thread(self):
        self.ends(Job(2, "limits", "thread-exit"), 0, "the last thread ended")

    def test_an_error_between_the_two_finalizes_ends_the_job(self):
        self.ends(Job(3, "limits_with_mpi", "error", UCX_TLS="sm,self"), 3)


if __name__ == "__main__":
    unittest.main()
