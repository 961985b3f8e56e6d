"""What must not be taken for a job of its own."""
import signal
import sys
import unittest

from endings_test import RESTARTS, EndingsTest
from launching import HALYARD, MEMBER, until


class SecondJob(EndingsTest):
    def lose_host_2(self):
        self.job = 3, 3, MEMBER, "steps", self.stop_file
        launchers = self.stepping(self.hosts(*self.job, options=RESTARTS))
        launchers.pop().crash()
        return [*launchers, *self.stepping([self.spare(*self.job, options=RESTARTS)])]

    def come_late(self, *indices):
        launchers = [self.host(index, *self.job, options=RESTARTS) for index in indices]
        for launcher in launchers:
            launcher.wait_for("waits as a spare")
        self.stop_file.touch()
        return launchers

    def test_no_launcher_of_it_shares_the_firsts_success_though_one_has_a_lost_hosts_index(self):
        first = self.lose_host_2()
        self.expect(self.come_late(2, 1, 0), 1, "nothing was run")
        self.expect(first, 0)

    def test_the_lost_host_itself_does_even_beside_a_stray_launcher(self):
        first = self.lose_host_2()
        returned, stray = self.come_late(2, 1)
        self.expect([*first, returned], 0)
        self.expect(stray, 1, "nothing was run")


class OnSparesTest(EndingsTest):
    """The job runs on spares alone, and a launcher is started again for every index."""

    def setUp(self):
        super().setUp()
        self.job = 2, 2, MEMBER, "steps", self.stop_file
        first, self.spares = self.stepping(self.hosts(*self.job, options=RESTARTS)), []
        for host in 1, 0:
            self.spares.append(self.waiting_spare(*self.job, options=RESTARTS))
            self.drain(host)
            self.expect(first[host], 0)
            self.stepping(self.spares)

    def come_late(self, *indices):
        launchers = [self.host(index, *self.job, options=RESTARTS) for index in indices]
        for launcher in launchers:
            launcher.wait_for("waits as a spare")
        return launchers


class FirstHostsReturn(OnSparesTest):
    """A known bug. They do just what the second job of the next test does, so only one of the two can pass."""

    def test_they_get_the_jobs_status(self):
        returned = self.come_late(0, 1)
        self.stop_file.touch()
        self.assertEqual([launcher.wait() for launcher in returned], [0, 0], "they did not get the job's status")


class EveryHostLost(OnSparesTest):
    def test_a_second_jobs_launchers_do_not_share_the_firsts_success(self):
        second = self.come_late(0, 1)
        self.stop_file.touch()
        self.expect(second, 1, "nothing was run")
        self.expect(self.spares, 0)

    def test_one_host_that_comes_back_does(self):
        returned = self.come_late(0)
        self.stop_file.touch()
        self.expect([*returned, *self.spares], 0)

    def test_so_does_one_of_a_full_set_that_has_been_needed(self):
        returned = self.come_late(0, 1)
        self.drain(1)
        self.expect(self.spares.pop(0), 0)
        self.stepping(returned[1:])
        self.stop_file.touch()
        self.expect([returned[1], *self.spares], 0)
        self.expect(returned[0], 1, "nothing was run")


class NotesOnLoopback(OnSparesTest):
    def test_hold_no_job_back_once_nothing_listens_where_the_earlier_one_did(self) -> None:
        for spare in self.spares:
            spare.signal_all(signal.SIGSTOP)
        again = self.hosts(*self.job, options=RESTARTS)
        until(lambda: any("may still run there" in each.err for each in again), "a note to hold the job back")
        for spare in self.spares:
            spare.crash()
        self.stepping(again)
        self.stop_file.touch()
        self.expect(again, 0)


class ClearedEnvironment(EndingsTest):
    def test_a_rank_does_not_start_alone(self):
        job = self.run_job(2, "env", "-i", MEMBER)
        self.expect(job, 9)
        self.assertIn("its environment was cleared", job.err)
        self.assertEqual(job.out, "")

    def test_one_that_has_inside_a_wrapper_fails_the_job(self):
        for options in [], RESTARTS:
            self.expect(self.run_job(2, "sh", "-c", f"env -i {MEMBER}; true", options=options), 1, "ran as a job of one")

    def test_a_ranks_helper_may(self):
        job = self.run_job(2, "sh", "-c", f"env -i {MEMBER} && {MEMBER} && env -i {MEMBER}; exit")
        self.expect(job, 0)
        self.assertEqual(job.out.count("rank 0 of 1"), 4, job)

    def test_so_may_the_only_rank_and_ranks_that_have_had_just_the_launchers_variables_removed(self):
        self.expect(self.run_job(1, "env", "-i", MEMBER), 0)
        removed = [f"-u{name}" for name in ("HALYARD_LAUNCHER_FD", "HALYARD_RANK", "PMI_FD", "PMI_SIZE")]
        self.expect(self.run_job(2, "env", *removed, MEMBER), 0)


class ClosedDescriptors(EndingsTest):
    """The wrapper passes on neither its environment nor its descriptors."""

    def wrapped(self, *more):
        return sys.executable, "-c", ";".join(["from subprocess import run", f"run(['{MEMBER}'], env={{}}, check=True)", *more])

    def test_ranks_that_have_run_alone_fail_the_job(self):
        for options in [], RESTARTS:
            self.expect(self.run_job(2, *self.wrapped(), options=options), 1, "ran as a job of one")

    def test_however_deep_they_are_and_on_every_host(self):
        self.expect(self.hosts(2, 2, "sh", "-c", '"$@"; true', "sh", *self.wrapped()), 1, "ran as a job of one")

    def test_a_ranks_helper_does_not_and_nor_does_the_only_rank(self):
        self.expect(self.run_job(2, *self.wrapped(f"run(['{MEMBER}'], close_fds=False, check=True)")), 0)
        self.expect(self.run_job(1, *self.wrapped()), 0)

    def test_only_the_nearest_launcher_counts(self):
        self.expect(self.run_job(2, HALYARD, "run", "-n", 1, "--", *self.wrapped()), 0)


if __name__ == "__main__":
    unittest.main()
