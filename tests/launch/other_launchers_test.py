import re
import shutil
import subprocess
import sys
import unittest

from harness import SKIPPED, test_program
from launching import MEMBER, PROGRAMS, LaunchTest


class Alone(LaunchTest):
    def test_with_no_launcher_a_program_is_a_job_of_one(self):
        for variables in [], ["SLURM_NTASKS=8"], ["SLURM_STEP_NUM_TASKS=1"]:
            job = self.start(["env", *variables, MEMBER])
            self.expect(job, 0)
            self.assertEqual(job.out, "rank 0 of 1 on host 0, incarnation 0\n")

    def test_it_refuses_to_start_under_a_launcher_that_it_cannot_talk_to(self):
        for variables, complaint in [
                ("SLURM_STEP_NUM_TASKS=4", "--mpi=pmix"), ("OMPI_COMM_WORLD_SIZE=2", "cannot talk to it"),
                ("PMI_PORT=host:1", "-pmi-port"), ("HALYARD_RANK=3", "HALYARD_LAUNCHER_FD"),
                ("HALYARD_LAUNCHER_FD=77", "was closed"), ("PMI_FD=77 PMI_RANK=0 PMI_SIZE=2", "does not lead to"),
                ("PMI_FD=1", "PMI_RANK")]:
            self.expect(self.start(["env", *variables.split(), MEMBER]), 9, complaint)

    def test_the_library_takes_no_standard_descriptor_that_a_wrapper_has_closed(self):
        self.expect(self.run_job(2, "sh", "-c", f"exec {MEMBER} chatty <&- >&- 2>&-"), 0)

    def test_a_wrapper_that_drops_the_secret_is_refused(self):
        job = self.run_job(2, "env", "-u", "HALYARD_SECRET", MEMBER)
        self.assertNotEqual(job.wait(), 0)
        self.assertIn("HALYARD_SECRET was lost", job.err)


class UnderAnotherLauncher:
    def mpirun(self, ranks, *program, **settings):
        return self.start([*self.LAUNCHER, "-n", ranks, *program], **settings)

    def test_a_job_starts_with_or_without_a_secret(self):
        for settings in {}, {"SECRET": self.secret, "PATHS": "tcp"}:
            job = self.mpirun(5, MEMBER, **settings)
            self.expect(job, 0)
            self.assertCountEqual(job.out.splitlines(), [f"rank {r} of 5 on host 0, incarnation 0" for r in range(5)])

    def test_ranks_with_different_secrets_are_told_so(self):
        job = self.mpirun(2, "sh", "-c", f"HALYARD_SECRET={self.secret}$$ exec {MEMBER}")
        self.assertNotEqual(job.wait(), 0)
        self.assertIn("have different secrets", job.err)

    def test_ranks_that_differ_in_encryption_are_told_so(self):
        job = self.mpirun(2, "sh", "-c", f"[ $PMI_RANK$PMIX_RANK = 1 ] && export HALYARD_ENCRYPT=off; exec {MEMBER}")
        self.assertNotEqual(job.wait(), 0)
        self.assertIn("rank 1 on host 0 has HALYARD_ENCRYPT=off, and rank 0 on host 0 has on", job.err)

    def test_ranks_that_cannot_read_rank_0s_secret_do_not_run_without_one(self):
        if subprocess.run(["unshare", "--mount", "true"], capture_output=True).returncode != 0:
            self.skipTest("hiding /proc needs root")
        job = self.mpirun(2, "unshare", "--mount", "sh", "-c", f"mount -t tmpfs none /proc && exec {MEMBER}")
        self.assertNotEqual(job.wait(), 0)
        self.assertIn("have different secrets", job.err)

    def test_ranks_on_different_hosts_need_a_secret(self):
        if subprocess.run(["unshare", "--uts", "true"], capture_output=True).returncode != 0:
            self.skipTest("giving each rank a host name of its own needs root")
        program = ["unshare", "--uts", "sh", "-c", f"hostname host$$; exec {MEMBER}"]
        job = self.mpirun(2, *program, INTERFACES="lo")
        self.assertNotEqual(job.wait(), 0)
        self.assertIn("needs a secret", job.err)
        job = self.mpirun(2, *program, INTERFACES="lo", SECRET=self.secret)
        self.expect(job, 0)
        self.assertIn("rank 1 of 2 on host 1", job.out)

    def test_a_program_may_end_while_its_other_threads_are_in_calls(self):
        self.expect(self.mpirun(3, test_program("shmem_endings"), "threads-in-calls"), 0)

    def test_abort_sets_the_status(self):
        self.assertEqual(self.mpirun(3, MEMBER, "abort", 42).wait(), 42)

    def test_so_it_does_in_a_job_that_was_started_from_a_communicator(self):
        self.assertEqual(self.mpirun(4, PROGRAMS / self.PROGRAM, "callback", 40).wait(), 42)

    def test_a_program_can_use_both_mpi_and_halyard(self):
        for mode, sums in ("callback", (2, 4)), ("launcher", (6, 6)):
            job = self.mpirun(4, PROGRAMS / self.PROGRAM, mode)
            self.expect(job, 0)
            self.assertCountEqual(job.out.splitlines(),
                                  [f"rank {r}: 4 on its host, MPI 6, Halyard {sums[r % 2]}" for r in range(4)])


# Both MPIs are kept off this machine's real interfaces.
SHARED_MEMORY_ONLY = ["env", "UCX_TLS=sm,self", "OMPI_MCA_btl=self,vader", "OMPI_MCA_pml=ob1"]


class OpenMpi(UnderAnotherLauncher, LaunchTest):
    LAUNCHER = [*SHARED_MEMORY_ONLY, "mpirun.openmpi", "--allow-run-as-root", "--oversubscribe", "--bind-to", "none"]
    PROGRAM = "launch_with_ompi-c"

    def mpirun(self, ranks, *program, **settings):
        """Two of them at once would race to make one folder in /tmp."""
        return super().mpirun(ranks, "--mca", "orte_tmpdir_base", self.folder, *program, **settings)

    def test_a_rank_loads_the_libpmix_of_its_launcher(self):
        installed = re.search(r"libpmix.so.2 .*=> (.*)", subprocess.check_output(["/sbin/ldconfig", "-p"], text=True))[1]
        own = shutil.copy(installed, self.folder)
        job = self.start(["env", f"LD_PRELOAD={own}", *self.LAUNCHER, "--mca", "orte_tmpdir_base", self.folder, "-n", 1,
                          "env", "-u", "LD_PRELOAD", "sh", "-c", 'LD_DEBUG=files "$0"; exit $?', MEMBER])
        self.expect(job, 0)
        self.assertIn(f"calling init: {own}", job.err)

    def test_the_variables_of_an_outer_launcher_are_passed_over(self):
        job = self.mpirun(2, "env", "PMI_FD=77", "PMI_RANK=0", "PMI_SIZE=1", MEMBER)
        self.expect(job, 0)
        self.assertIn("rank 1 of 2", job.out)

    def test_its_own_make_no_jobs_of_one_of_an_inner_launchers_tasks(self):
        job = self.mpirun(1, "env", "-u", "OMPI_COMM_WORLD_SIZE", "SLURM_STEP_NUM_TASKS=3", MEMBER)
        self.assertNotEqual(job.wait(), 0)
        self.assertIn("--mpi=pmix", job.err)
        self.expect(self.mpirun(1, "env", "-u", "OMPI_COMM_WORLD_SIZE", "PALS_RANKID=0", MEMBER), 0)


class Mpich(UnderAnotherLauncher, LaunchTest):
    LAUNCHER = [*SHARED_MEMORY_ONLY, "mpiexec.mpich", "-localhost", "127.0.0.1"]
    PROGRAM = "launch_with_mpich"

    def test_a_global_exit_ends_every_pe_though_the_launcher_does_not_hear_of_it(self):
        self.assertEqual(self.mpirun(3, PROGRAMS / "launch_global_exit").wait(), 7)


class AbortAfterMpiFinalize(LaunchTest):
    """Mpich.test_so_it_does_in_a_job_that_was_started_from_a_communicator is its control."""

    def test_it_ends_ranks_that_compute(self):
        job = self.start([*Mpich.LAUNCHER, "-n", 4, PROGRAMS / Mpich.PROGRAM, "callback", 5, "finalized"])
        self.assertEqual(job.wait(), 42, job)


class GroupsOnLocalDisks(LaunchTest):
    """Two groups under mpiexec. A machine is a host name, and a working directory unless the disk is shared."""

    @classmethod
    def setUpClass(cls):
        if subprocess.run(["unshare", "--uts", "true"], capture_output=True).returncode != 0:
            print("giving each rank a host name of its own needs root")
            sys.exit(SKIPPED)

    def run_on(self, machines, *arguments, disk="$1"):
        enter = f'shift $PMI_RANK; hostname $1; mkdir -p {self.folder}/{disk}; cd {self.folder}/{disk}'
        program = " ".join([test_program("checkpoint_cases"), "directory=saved groups=2 every=10 steps=25", *arguments])
        job = self.start([*Mpich.LAUNCHER, "-n", len(machines), "unshare", "--uts", "sh", "-c", f"{enter}; exec {program}",
                          "sh", *machines], INTERFACES="lo", SECRET=self.secret)
        job.wait()
        return job

    def assert_restores(self, job, what):
        self.assertEqual((job.wait(), set(re.findall(r"restored (\d+ \w+)", job.out))), (0, {what}), job)


class Reordered(GroupsOnLocalDisks):
    def test_a_directory_that_is_not_shared_is_refused_at_the_start(self):
        for machines in "abcd", "ef":
            job = self.run_on(machines)
            self.assertNotEqual(job.wait(), 0, job)
            self.assertNotIn("restored", job.out)
            self.assertIn("--checkpoint-dir", job.out + job.err)

    def test_on_a_shared_disk_they_resume_from_each_others_machines(self):
        self.assert_restores(self.run_on("ab", disk="shared"), "0 start")
        self.assert_restores(self.run_on("ba", disk="shared"), "20 directory")


class ServingPmi(LaunchTest):
    PROGRAM = [*SHARED_MEMORY_ONLY, PROGRAMS / "launch_with_mpich"]

    def test_an_mpich_program_runs_on_one_host(self):
        job = self.run_job(3, *self.PROGRAM, "launcher")
        self.expect(job, 0)
        self.assertCountEqual(job.out.splitlines(), [f"rank {r}: 3 on its host, MPI 3, Halyard 3" for r in range(3)])

    def test_an_mpich_program_runs_on_several(self):
        launchers = self.hosts(3, 5, *self.PROGRAM, "never")
        self.expect(launchers, 0)
        self.assertCountEqual("".join(launcher.out for launcher in launchers).splitlines(),
                              [f"rank {r}: {2 if r < 4 else 1} on its host, MPI 10, Halyard -1" for r in range(5)])

    def test_mpi_abort_reaches_every_host(self):
        for options in [], ["--restarts", 3]:
            launchers = self.hosts(2, 2, *self.PROGRAM, "abort", options=options)
            self.expect(launchers, 42, "rank 1 aborted")
            self.assertNotIn("restarting", launchers[0].err)

    def test_an_mpich_program_restarts(self):
        launchers = self.hosts(3, 5, *self.PROGRAM, "crash", options=["--restarts", 1])
        self.expect(launchers, 0)
        self.assertRegex(launchers[0].err, "rank 4 was killed by SIGKILL.*; restarting")
        self.assertCountEqual(re.findall("(?m)^rank.*", "".join(launcher.out for launcher in launchers)),
                              [f"rank {r}: {2 if r < 4 else 1} on its host, MPI 10, Halyard 10" for r in range(5)])

    def test_a_rank_that_never_enters_the_barrier_ends_the_job(self):
        launchers = self.hosts(2, 2, "sh", "-c", '[ $PMI_RANK = 0 ] || exec "$@"', "sh", *self.PROGRAM, "never", GRACE="0")
        self.expect(launchers, 1, "rank 0 exited while others waited")


if __name__ == "__main__":
    unittest.main()
