"""How OpenSHMEM programs end, what they may do meanwhile, and what their children get."""
import tempfile
import unittest

from jobs_test import PATHS, Case, Job


class Exits(Case):
    def succeeds(self, how, **variables):
        for path in "shm", "tcp":
            with self.subTest(path):
                job = Job(3, "endings", how, **PATHS[path], **variables)
                self.assertEqual((job.status, job.output), (0, ""))

    def test_a_wait_in_an_exit_handler_changes_none_of_the_programs_memory(self):
        self.succeeds("handler-after-init")

    def test_an_exit_handler_that_was_registered_before_init_may_make_calls(self):
        self.succeeds("handler-before-init")

    def test_pes_may_end_together_while_other_threads_are_in_calls(self):
        self.succeeds("threads-in-calls")

    def test_a_pe_may_end_at_once_after_finalize(self):
        self.ends(Job(3, "endings", "quick-exit", HALYARD_PATHS="tcp", HALYARD_IMPAIR="delay=20ms"), 0)

    def test_global_exit_flushes_the_files_of_pes_whose_calls_do_not_fail(self):
        with tempfile.NamedTemporaryFile("r") as file:
            self.ends(Job(3, "endings", "global-exit", file.name), 0)
            self.assertEqual(sorted(file.read().splitlines()), ["PE 0", "PE 1", "PE 2"])


class Locks(Case):
    def test_polling_a_lock_tells_of_its_holders_failure_wherever_the_lock_lives(self):
        for lock in "012":
            self.ends(Job(3, "endings", "dead-lock-holder", lock, options=["--restarts", "1"]), 0, "restarting every rank", "it was told")


class Handles(Case):
    def test_one_that_has_been_destroyed_is_refused(self):
        for kind in "team", "context":
            self.ends(Job(1, "endings", "destroyed", kind), 1, f"a {kind} that has been destroyed")


class Forks(Case):
    def test_a_protected_page_keeps_its_protection_and_contents_on_both_sides(self):
        self.ends(Job(2, "endings", "guard-page"), 0)

    def test_another_librarys_handler_finds_the_childs_variables(self):
        self.ends(Job(2, "endings", "library-handler"), 0)

    def test_a_child_made_without_handlers_has_its_variables(self):
        for program in "bare_fork", "system_call_fork", "library_fork":
            with self.subTest(program):
                self.ends(Job(2, program), 0)


if __name__ == "__main__":
    unittest.main()
