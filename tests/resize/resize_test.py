"""`halyard resize`, and jobs with a range of hosts. climb.cc checks every cell that it is given."""
import os
import re
import signal
import subprocess
import unittest

from harness import Network, enter_private_namespaces, program, test_program, until
from resizing import Climb, ResizeTest


class ByHand(ResizeTest):
    def test_ranks_hosts_shares_and_cuts_change_and_no_step_is_repeated(self) -> None:
        job = self.climb("every=1000000", spares=[3, 4])
        job.await_steps(6)
        for arguments, shares in ((["--hosts", 5], [2] * 5), (["-n", 7], [1, 1, 1, 2, 2]), (["--shares", "1,3"], [1, 3]),
                                  (["--cuts", "20,52x72x30,42"], [1, 3])):
            self.resize(job, *arguments)
            job.await_steps(sum(shares))
            self.assertEqual(sorted(job.shares().values()), shares, job)
        for block in "20x72x30", "20x72x42", "52x72x30", "52x72x42":
            self.assertIn(f"of 4 with {block}\n", job.everything_said())
        job.end(4)
        self.assert_no_step_repeated(job)

    def test_a_job_on_one_host_changes_its_ranks_and_no_process_rejoins_another_size(self) -> None:
        job = self.climb("rejoin=1", hosts=1, ranks=2)
        job.await_steps(2)
        for ranks in 5, 3:
            self.resize(job, "-n", ranks)
            job.await_steps(ranks)
        job.end(3)
        self.assert_no_step_repeated(job)

    def test_a_job_keeps_its_directory_at_another_size_and_keeps_another_job_out(self) -> None:
        job = self.climb("directory=1", "cells=24", hosts=1, ranks=3)
        job.await_steps(3)
        for ranks in 2, 4:
            self.resize(job, "-n", ranks)
            job.await_steps(ranks, 110)
        other = subprocess.run([program("halyard"), "run", "-n", "4", "--", *job.program], text=True, timeout=60,
                               stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        self.assertIn("another job or group is using", other.stdout)
        job.end(4)
        self.assertNotIn("another job", job.everything_said())
        self.assert_no_step_repeated(job)

    def test_cuts_that_only_one_of_two_equal_grids_can_take_are_undone(self) -> None:
        job = self.climb("twin=8", "cells=24", hosts=1, ranks=2)
        job.await_steps(2)
        self.assert_refused(job, ["--cuts", "4,20x24x24"], "gone back")
        self.resize(job, "--cuts", "8,16x24x24")
        job.await_steps(2)
        job.end(2)
        self.assertNotIn("WRONG", job.everything_said())

    def test_cuts_for_no_grid_are_refused(self) -> None:
        job = self.climb("cells=24", hosts=1, ranks=2)
        job.await_steps(2)
        for cuts in "4,8x24x24", "4,20x24":
            self.assert_refused(job, ["--cuts", cuts], "do not add up to the cells of any grid")
        job.end(2)
        self.assertNotIn("restarting", job.everything_said())

    def test_a_lone_rank_with_a_file_grows(self) -> None:
        job = self.climb("cells=24", hosts=1, ranks=1)
        job.await_steps(1)
        for ranks in 3, 1, 2:
            self.resize(job, "-n", ranks)
            job.await_steps(ranks)
        job.end(2)
        self.assert_no_step_repeated(job)

    def test_but_not_if_the_new_ranks_open_their_own(self) -> None:
        for kind in "files", "places":
            with self.subTest(kind):
                job = self.climb(f"rigid={kind}", "cells=24", hosts=1, ranks=1)
                job.await_steps(1)
                self.assert_refused(job, ["-n", 2], "gone back")
                job.await_steps(1)
                job.end(1)
                self.assertIn("cannot grow from one rank", job.everything_said())
                self.assert_no_step_repeated(job)

    def test_a_shape_that_cannot_be_is_refused_and_disturbs_nothing(self) -> None:
        job = self.climb()
        job.await_steps(6)
        self.assert_refused(job, ["--hosts", 4], "it has 3 machines")
        self.assert_refused(job, ["--hosts", 1], "at least two")
        self.assert_refused(job, ["-n", 2, "--hosts", 3], "each host must get from 1")
        self.assert_refused(job, ["--cuts", "36,36x72x72"], "one block for each of the 6 ranks")
        self.assert_refused(job, [], "give -n")
        self.resize(job, "-n", 6)
        job.end(6)
        self.assertNotIn("restarting", job.everything_said())


class OnLocalDisks(ResizeTest):
    def test_a_later_job_resumes_what_a_resized_one_has_saved(self) -> None:
        job = self.climb(hosts=0)
        job.hosts, options = 3, job.options

        def start() -> None:
            for machine in range(5):
                job.options = [*options, "--checkpoint-dir", job.folder / f"disk{machine}"]
                job.start_host(machine) if machine < 3 else job.start_spare(machine)
            job.await_spares().await_steps(6)

        start()
        self.resize(job, "--hosts", 5)
        job.await_steps(10, 120)
        job.signal(signal.SIGKILL, *range(5))
        saved = max(job.steps()) // 50 * 50 - 50
        start()
        self.assertGreaterEqual(int(re.search(r"0 restored (\d+) of 6", job.launchers[0].out)[1]), saved, job)
        job.end(6)


class Ranges(ResizeTest):
    def test_spares_are_taken_in_and_a_lost_hosts_work_is_spread(self) -> None:
        job = self.climb(options=["--min-hosts", 4, "--max-hosts", 5], hosts=4, ranks=4)
        job.await_steps(4)
        job.start_spare(4), job.start_spare(5)
        job.await_steps(5)
        self.assert_no_step_repeated(job)
        job.await_steps(5, 60)
        job.power_off(1)
        job.await_steps(5, 60)  # the other spare takes its place
        job.power_off(2)
        job.await_steps(4, 60)
        self.assertEqual(job.shares(), {0: 1, 3: 1, 4: 1, 5: 1}, job)
        self.assertEqual(job.launchers[0].out.count("restarting"), 3, job)
        job.power_off(3)
        job.launchers[0].wait_for("restarting", 4)
        job.await_steps(4)
        self.assertEqual(sorted(job.shares().values()), [1, 1, 2], job)  # below the range there are guests
        job.end(4)

    def test_a_drain_shrinks_the_job_and_hosts_that_were_given_up_stay_spares(self) -> None:
        job = self.climb(options=["--min-hosts", 2], hosts=4, ranks=8)
        job.await_steps(8)
        self.assertEqual(job.drain(1).returncode, 0, job)
        job.await_steps(6)
        self.resize(job, "--hosts", 2)
        job.await_steps(4, 400)
        self.assertIn("numbered from 0 to 1", job.drain(2).stdout)
        job.end(4)
        self.assert_no_step_repeated(job)
        self.assertEqual(job.launchers[0].out.count("restarting"), 2, job)


class RangesWithNoGuests(ResizeTest):
    def refuse_three_hosts(self) -> Climb:
        job = self.climb("refuses=3:crash", "cells=24", options=["--min-hosts", 2, "--max-guests", 0], hosts=4, ranks=4)
        job.await_steps(4, 60)
        return job

    def test_a_drained_host_stays_until_a_smaller_shape_has_worked(self) -> None:
        job = self.refuse_three_hosts()
        self.assertEqual(job.drain(1).returncode, 0, job)
        self.assertIn("goes back to 4 ranks", job.launchers[0].out)
        job.await_steps(2)
        job.end(2)
        self.assert_no_step_repeated(job)

    def test_after_a_loss_the_next_smaller_shape_is_tried(self) -> None:
        job = self.refuse_three_hosts()
        job.power_off(1)
        job.await_steps(2)
        job.end(2)


class Obstacles(ResizeTest):
    def test_the_first_save_tells_and_the_job_keeps_its_shape(self) -> None:
        for kind, words in (("unmarked", "'own' is neither"), ("functions", "saved by functions"), ("group", "not the whole job"),
                            ("files", "output-1' belongs to rank 1"), ("places", "different files"),
                            ("snapshots", "block-1' belongs to rank 1"), ("rounded", "are rounded")):
            with self.subTest(kind):
                job = self.climb(f"rigid={kind}", "every=1000000", "cells=24", options=["--max-hosts", 4], ranks=3, spares=[3])
                job.launchers[0].wait_for("the job keeps its 3 ranks on 3 hosts")
                self.assertIn(words, job.launchers[0].out)
                self.assert_refused(job, ["-n", 4], words)
                job.await_steps(3)
                job.end(3)
                self.assertNotIn("restarting", job.everything_said())

    def test_snapshots_that_all_ranks_share_are_none_and_own_ones_that_come_too_late_are_a_doubt(self) -> None:
        job = self.climb("every=1000000", "cells=24", options=["--min-hosts", 2], ranks=3)
        (job.folder / "shared").touch()
        job.await_steps(3, 30)
        self.resize(job, "-n", 6)
        job.await_steps(6, 30)
        self.resize(job, "-n", 3)
        (job.folder / "own").touch()
        job.await_steps(3)
        job.power_off(2)
        job.await_steps(2)
        (job.folder / "stop").touch()
        self.assertEqual(job.launchers[0].wait(), 65, job)
        self.assertRegex(job.everything_said(), "block-1' is one rank's own")

    def test_rounding_after_the_loop_is_refused_unless_the_job_has_its_first_shape(self) -> None:
        for sizes in [4], [4, 3]:
            with self.subTest(sizes):
                job = self.climb("rounds_late=1", "cells=24", ranks=3)
                job.await_steps(3)
                for ranks in sizes:
                    self.resize(job, "-n", ranks)
                    job.await_steps(ranks)
                if sizes[-1] == 3:
                    job.end(3)
                    continue
                (job.folder / "stop").touch()
                until(lambda: "cannot be rounded in a job that has been resized" in job.everything_said(), job.__str__, 60)
                self.doCleanups()


class GoingBack(ResizeTest):
    def test_a_size_that_the_program_refuses_in_any_way_is_undone(self) -> None:
        for how in "crash", "status", "abort", "zero", "description":
            with self.subTest(how):
                job = self.climb(f"refuses=5:{how}", "cells=24", ranks=3)
                job.await_steps(3)
                self.assert_refused(job, ["-n", 5], "gone back to 3 ranks on 3 hosts")
                job.await_steps(3)
                job.end(3)
                self.assert_no_step_repeated(job)

    def test_so_is_one_at_which_a_later_loop_is_refused_after_an_earlier_one_has_stepped(self) -> None:
        job = self.climb("refuses=5:late", "cells=24", ranks=3)
        job.await_steps(3)
        job.resize("-n", 5)
        job.launchers[0].wait_for("goes back to 3 ranks")
        self.assertIn("did not hold 'rank' alike", job.everything_said())
        job.await_steps(3)
        job.end(3)
        self.assert_no_step_repeated(job)

    def test_and_one_at_which_the_object_has_another_name(self) -> None:
        for more in [], ["earlier=1"], ["directory=1"]:
            with self.subTest(more):
                job = self.climb("refuses=5:name", "cells=24", *more, ranks=3)
                job.await_steps(3)
                for tries in 1, 2:
                    job.resize("-n", 5)
                    job.launchers[0].wait_for("goes back to 3 ranks", tries)
                    job.await_steps(3)
                job.end(3)
                self.assertIn("has had another name", job.everything_said())
                self.assert_no_step_repeated(job)

    def test_but_an_earlier_loop_that_never_saved_is_no_new_object(self) -> None:
        job = self.climb("earlier=1", "cells=24", ranks=3)
        job.await_steps(3)
        self.resize(job, "-n", 5)
        job.await_steps(5)
        job.end(5)
        self.assertNotIn("afresh", job.everything_said())

    def test_a_later_job_on_other_ranks_is_told_of_the_other_name(self) -> None:
        job = self.climb("refuses=5:name", "directory=1", "cells=24", "every=5", hosts=1, ranks=2)
        job.await_steps(2, 20)
        job.end(2)
        said = subprocess.run([program("halyard"), "run", "-n", "3", "--", *job.program], text=True, timeout=60,
                              stdout=subprocess.PIPE, stderr=subprocess.STDOUT).stdout
        self.assertRegex(said, r"'climb-3' starts afresh, though .* holds step \d+ of 'climb-2'")

    def test_a_shape_that_fails_after_it_has_saved_is_given_up_in_place_of_the_job(self) -> None:
        job = self.climb("cells=24", "every=5", hosts=0, ranks=3)
        job.hosts, job.options = 3, ["run", "--restarts", 2]
        job.start_all([])
        job.await_steps(3)
        for ranks in 4, 5:
            self.resize(job, "-n", ranks)
            job.await_steps(ranks, 20)
        (job.folder / "no-5").touch()
        job.launchers[0].wait_for("goes back to 3 ranks")
        job.await_steps(3)
        job.end(3)

    def test_a_later_job_takes_the_shape_that_its_checkpoint_needs(self) -> None:
        job = self.climb("directory=1", "cells=24", "every=5", hosts=1, ranks=2)
        job.await_steps(2)
        self.resize(job, "-n", 3, "--cuts", "4,6,14x24x24")
        job.await_steps(3)
        (job.folder / "bind").touch()
        job.end(3)
        again = subprocess.run([program("halyard"), "run", "-n", "2", "--restarts", "1", "--", *job.program], text=True, timeout=60,
                               stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        self.assertEqual((again.returncode, again.stdout.count("has its own state on 3 ranks")), (0, 3), again.stdout)

    def test_the_range_does_not_try_a_failed_size_again(self) -> None:
        job = self.climb("refuses=4:crash", "cells=24", options=["--max-hosts", 5], ranks=3, spares=[3])
        job.launchers[0].wait_for("goes back to 3 ranks")
        job.await_steps(3, 400)
        self.assertEqual(job.launchers[0].out.count("goes back"), 1, job)
        job.start_spare(4)
        job.await_steps(5)
        job.end(5)
        self.assert_no_step_repeated(job)


class FaultsAtEachMoment(ResizeTest):
    """The job grows from four hosts to five, and a fault comes while the ranks are held at some moment of that."""

    def strike(self, job: Climb) -> None:
        raise NotImplementedError

    def mend(self, job: Climb) -> None:
        self.repair_network()

    def test_the_job_goes_on_from_its_latest_checkpoint(self) -> None:
        for moment in "step", "init", "restore", "steps", "trial":
            with self.subTest(moment), self.climb("every=1000000", hosts=4, ranks=4, spares=[4, 5]) as job:
                job.await_steps(4)
                self.resize(job, "-n", 5)
                job.await_steps(5)
                saved = min(job.steps(5))
                hold = job.folder / f"hold-{moment}"
                hold.touch()
                with job.begin_resize("--shares", "2,1,2,1,1") as command:
                    if moment == "trial":
                        job.await_steps(7)
                    else:
                        self.assertIn("will save", command.stdout.readline())
                        job.launchers[0].wait_for(f"held at {moment}")
                    self.strike(job)
                    hold.unlink()
                    self.assertEqual(command.wait(100), 0, f"{command.stdout.read()}{job}")
                job.await_steps(7, 20)
                self.assertGreaterEqual(min(job.steps(7)), saved, job)
                self.mend(job)
                job.end(7)


class KillAtEachMoment(FaultsAtEachMoment):
    def strike(self, job: Climb) -> None:
        os.kill(job.pid_of(0), signal.SIGKILL)


class LossAtEachMoment(FaultsAtEachMoment):
    def strike(self, job: Climb) -> None:
        job.power_off(1)


class CutAtEachMoment(FaultsAtEachMoment):
    def strike(self, job: Climb) -> None:
        before = job.launchers[0].out.count("restarting")
        self.network[2].plug(False)
        job.launchers[0].wait_for("restarting", before + 1)

    def mend(self, job: Climb) -> None:
        super().mend(job)
        job.launchers[2].wait_for("stands by as a spare")  # or it would not hear of the job's end


class Seismic(ResizeTest):
    def test_the_checksum_is_that_of_a_calm_run(self) -> None:
        seismic = [program("halyard-seismic"), "--size", "48x32x40", "--steps", "7000", "--checkpoint-every", "50"]
        calm = subprocess.check_output([program("halyard"), "run", "-n", "2", "--", *seismic], text=True).splitlines()[-1]
        job = self.climb(hosts=3, ranks=3, program=seismic, options=["--min-hosts", 2, "--max-hosts", 4], IMPAIR="delay=1ms")
        job.launchers[0].wait_for("step 700 of")
        job.start_spare(3)
        job.launchers[0].wait_for("recovered")
        self.resize(job, "--shares", "1,2,1,2")
        job.power_off(2)
        self.assertEqual([launcher.wait() for launcher in job.launchers.values()], [0, 0, 0], job)
        self.assertEqual(re.findall(r"now has (\d+)", job.launchers[0].out), ["4", "6", "5"], job)
        self.assertEqual(job.launchers[0].out.splitlines()[-1], calm)


class Languages(ResizeTest):
    """Each program prints its steps, and checks its cells at each."""

    def check(self, *command: str) -> None:
        job = self.climb(hosts=0)
        job.hosts, job.ranks, job.program = 2, 2, [*command, job.stop_file]
        job.start_all(spares=[2]).await_steps(2)
        for arguments, ranks in (["--hosts", 3], 3), (["--shares", "3,1"], 4):
            self.resize(job, *arguments)
            job.await_steps(ranks)
        job.end(4)
        self.assert_no_step_repeated(job)


class FromPython(Languages):
    def test_a_program_is_resized(self) -> None:
        self.check("env", f"PYTHONPATH={os.environ['BINARIES']}/../python", os.environ["PYTHON"], "-B",
                   os.path.join(os.path.dirname(__file__), "climb.py"))


class FromFortran(Languages):
    def test_a_program_is_resized(self) -> None:
        self.check(test_program("resize_climb_fortran"))


if __name__ == "__main__":
    enter_private_namespaces()
    ResizeTest.network = Network(6)
    unittest.main()
