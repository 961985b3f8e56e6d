"""halyard bench, as a user runs it. Nothing here demands any speed."""
import contextlib
import json
import os
import pty
import shlex
import socket
import subprocess
import tempfile
import time
import unittest
from pathlib import Path

from harness import LoopbackJob, program
from harness.job import reserve_port


def start(name, arguments, **more):
    return LoopbackJob(["bench", name], [*shlex.split(arguments), "--json"], **more)


def result_of(job, status=0):
    assert job.finish() == status, job
    result = json.loads(job.lines[-1])
    assert (result["wrong"] == 0) == (status == 0), job
    return result


def run(name, arguments, **more):
    with start(name, arguments, **more) as job:
        return result_of(job)


class Halo(unittest.TestCase):
    def test_it_runs_on_any_number_of_ranks(self):
        for ranks in 1, 2, 5, 12:
            began = time.time()
            result = run("halo", f"-n {ranks} --steps 30")
            self.assertEqual((result["steps"], result["late_steps"], result["failures"]), (30, 0, []))
            self.assertTrue(0 < result["p50_us"] <= result["p99_us"] <= result["p999_us"] <= result["max_us"], result)
            self.assertTrue(began < result["first_step_unix"] - result["startup_s"] + 0.002 < time.time(), result)
            for key in "steps_per_s", "cpu_us_per_step", "max_private_bytes", "max_descriptors":
                self.assertGreater(result[key], 0)

    def test_a_timed_run_ends_everywhere_at_once_even_on_a_long_ring(self):
        result = run("halo", "-n 9 --grid 1x9x1 --seconds 0.3 --uneven --shuffle --quiet --bytes 1000")
        self.assertEqual(result["grid"], [1, 9, 1])
        self.assertGreaterEqual(result["seconds"], 0.3)

    def test_a_rate_is_not_exceeded_and_one_that_cannot_be_held_makes_steps_late(self):
        self.assertLessEqual(run("halo", "-n 2 --steps 20 --rate 100 --stamp")["steps_per_s"], 100)
        result = run("halo", "-n 2 --steps 20 --rate 1000 --compute 3ms")
        self.assertIn(result["late_steps"], (19, 20))
        self.assertGreaterEqual(result["cpu_us_per_step"], 3000)

    def test_loss_is_counted_as_retransmits(self):
        result = run("halo", "-n 4 --steps 100", HALYARD_PATHS="tcp", HALYARD_IMPAIR="drop=0.02,seed=7")
        self.assertGreater(result["retransmits"], 0)
        self.assertGreater(result["retransmitted_share"], 0)

    def test_it_runs_on_several_hosts(self):
        result = run("halo", "-n 8 --steps 20 --rate 200", hosts=2)
        self.assertEqual(result["hosts"], 2)
        self.assertAlmostEqual(result["between_hosts_share"], 1 / 3, 3)

    def test_a_wavefield_compresses_as_a_solvers_does_and_random_bytes_do_not(self):
        compressing = dict(HALYARD_PATHS="tcp", HALYARD_COMPRESS="on")
        for options in "", "--uneven":
            result = run("halo", f"-n 4 --steps 200 --data wave {options}", **compressing)
            self.assertTrue(3 < result["compression_ratio"] < 4 and result["codec_us_per_step"] > 0, result)
        self.assertAlmostEqual(run("halo", "-n 4 --steps 20", **compressing)["compression_ratio"], 1, 2)

    def test_a_rounded_wavefield_is_checked_and_named_and_ends_in_time(self):
        result = run("halo", "-n 4 --steps 100 --data wave --bits 15", HALYARD_PATHS="tcp", HALYARD_COMPRESS="on")
        self.assertEqual(result["bits"], 15)
        self.assertGreater(result["compression_ratio"], 8)
        self.assertGreater(run("halo", "-n 4 --seconds 0.1 --data wave --bits 2 --bytes 300 --uneven")["steps"], 0)

    def test_the_floor_checks_every_byte_on_memory_sockets_and_both(self):
        for arguments, more in (("-n 1", {}), ("-n 6 --uneven --shuffle", {}), ("-n 8 --data wave", dict(hosts=2)),
                                ("-n 2 --bytes 8MiB --warmup 1", dict(HALYARD_PATHS="tcp"))):
            result = run("halo", arguments + " --steps 5 --floor", **more)
            self.assertEqual((result["steps"], result["floor"]), (5, True))

    def test_only_a_terminal_gets_a_progress_bar(self):
        command = [program("halyard"), "bench", "halo", "-n", "2", "--steps", "5"]
        self.assertNotIn(b"100%", subprocess.check_output(command, timeout=LoopbackJob.LONGEST))
        ours, theirs = pty.openpty()
        subprocess.check_call(command, stdout=theirs, timeout=LoopbackJob.LONGEST)
        self.assertIn(b"100%", os.read(ours, 65536))

    def test_the_options_may_end_with_two_dashes(self):
        with LoopbackJob(["bench", "halo"], "-n 2 --steps 5 --json --".split()) as job:
            self.assertEqual(result_of(job)["steps"], 5)

    def test_bad_options_are_refused_before_any_rank_starts(self):
        for arguments, words in (("--grid 2x2x2", "8 places"), ("--grid 4", "4x4x2"), ("--bytes 3", "at least 8"),
                                 ("--compute 3", "--compute"), ("--steps -1", "--steps"), ("--rate nan", "--rate"),
                                 ("--seconds nan", "--seconds"), ("--seconds 0", "--seconds"), ("--spin", "need --floor"),
                                 ("--floor --restarts 1", "excludes"), ("--variant on --rate 5", "excludes"),
                                 ("--variant 'a: --loss 5'", "share of packets"),
                                 ("--variant flor", "expected"), ("--variant on on", "another has that name"),
                                 ("--variant HALYARD_PATHS=x", "--variant"), ("--variant 'a: --build /none'", "there is no")):
            with start("halo", "-n 4 " + arguments) as job:
                self.assertNotEqual(job.finish(), 0)
                self.assertEqual(str(job).count(words), 1, job)


class Variants(unittest.TestCase):
    def test_each_has_its_own_options_and_settings(self):
        result = run("halo", "-n 4 --data wave --steps 60 --turn 20 --variant on off 'bare: --floor --stamp' "
                     "'slow: --compute 2ms'", HALYARD_PATHS="tcp")
        on, off, bare, slow = result["variants"].values()
        self.assertEqual(result["rounds"], 3)
        self.assertGreater(on["compression_ratio"], 3)
        self.assertEqual((off["compression_ratio"], bare["compression_ratio"]), (1, 1))
        self.assertGreaterEqual(slow["cpu_us_per_step"], 2000)
        self.assertAlmostEqual(on["over"]["off"]["ratio"] * off["steps_per_s"] / on["steps_per_s"], 1, delta=0.02)

    def test_side_jobs_meet_on_the_next_ports(self):
        for _ in range(100):
            first, second = self.enterContext(reserve_port()), self.enterContext(socket.socket())
            with contextlib.suppress(OSError):
                second.bind(("127.0.0.1", first.getsockname()[1] + 1))
                second.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                break
        with LoopbackJob(["bench", "halo"], [], hosts=0) as job:
            job.hosts, job.ranks, job.rendezvous = 2, 8, f"127.0.0.1:{first.getsockname()[1]}"
            job.launch_all("bench", "halo", "--seconds", "0.1", "--turn", "5", "--json", "--variant", "bare: --floor",
                           f"other: --build {Path(program('halyard')).parents[1]}")
            for variant in result_of(job)["variants"].values():
                self.assertAlmostEqual(variant["between_hosts_share"], 1 / 3, 3)

    def test_a_side_job_that_cannot_start_ends_the_run_and_leaves_no_file(self):
        build = Path(self.enterContext(tempfile.TemporaryDirectory()))
        (build / "bin").mkdir()
        (build / "bin/halyard").symlink_to(program("halyard"))
        with start("halo", f"-n 2 --variant off 'no library: --build {build}'", TMPDIR=str(build)) as job:
            self.assertNotEqual(job.finish(), 0)
            self.assertIn("and not from --build", str(job))
        self.assertEqual(list(build.glob("halyard-bench-*")), [])


class Failures(unittest.TestCase):
    def test_without_restarts_each_host_names_the_failure_and_the_job_ends(self):
        with start("halo", "-n 4 --seconds 200 --rate 100", hosts=2) as job:
            job.wait_for("Halo exchange")
            job.kill(2)
            self.assertNotEqual(job.finish(), 0)
            for host in "host 0 at", "host 1 at":
                self.assertEqual(sum(host in line and "rank 2" in line for line in job.lines), 1, job)

    def test_a_host_that_lost_its_first_ranks_still_names_a_failure(self):
        with start("halo", "-n 10 --steps 300 --rate 100 --restarts 2", hosts=2) as job:
            job.wait_for("Halo exchange")
            job.kill(0, 1)
            self.assertEqual(sorted(rank for failure in result_of(job)["failures"] for rank in failure["replaced"]), [0, 1])
            self.assertGreater(job.count("host 0 at"), 0, job)

    def test_with_restarts_it_goes_on_and_reports_each_failure(self):
        with start("halo", "-n 6 --steps 600 --rate 100 --restarts 3", hosts=3) as job:
            job.wait_for("Halo exchange")
            faults = []
            for harm, rank in (job.kill, 3), (job.pause, 4), (job.kill, 0):
                faults.append((rank, harm(rank)))
                job.wait_for("stepping again", len(faults))
            result = result_of(job)
        self.assertEqual(result["steps"], 600)
        self.assertEqual(len(result["failures"]), len(faults))
        for (rank, began), failure in zip(faults, result["failures"]):
            self.assertEqual((failure["named"], failure["replaced"]), ([rank], [rank]))
            times = [round(began, 3), failure["first_answer_unix"], failure["last_answer_unix"], failure["resumed_unix"]]
            self.assertEqual(times, sorted(times))
            self.assertLess(failure["last_answer_unix"] - began, 3)
            self.assertEqual(job.count(f"to {failure['last_answer_unix']:.3f}; replaced: {rank}"), 1, job)


class Others(unittest.TestCase):
    def test_overtake(self):
        result = run("overtake", "-n 3 --bytes 4MiB --rounds 3", HALYARD_PATHS="tcp")
        self.assertGreater(result["ratio"], 0)

    def test_incast(self):
        result = run("incast", "-n 5 --targets 2 --seconds 1", HALYARD_PATHS="tcp")
        self.assertEqual([len(second) for second in result["strips_by_second_and_sender"]], [3])

    def test_progress(self):
        result = run("progress", "--rounds 20", HALYARD_PATHS="tcp")
        self.assertLess(result["target_computes"]["max_us"], 5e6)  # the target gives up computing after 10 s


class Spoiled(unittest.TestCase):
    SPOILER = program("../lib/libspoiler.so")

    def test_one_wrong_bit_anywhere_fails_the_run(self):
        for at in 0, 33333, 65527, 65528, 65535:
            with start("halo", "-n 3 --steps 50", LD_PRELOAD=self.SPOILER, SPOIL_AT=str(at)) as job:
                self.assertEqual(result_of(job, status=1)["wrong"], 1 if at < 65528 else 8)

    def test_a_rounded_value_beyond_the_bound_fails_the_run(self):
        with start("halo", "-n 3 --steps 50 --data wave --bits 15", LD_PRELOAD=self.SPOILER, SPOIL_AT="33335") as job:
            self.assertEqual(result_of(job, status=1)["wrong"], 4)

    def test_a_wrong_bit_in_a_side_job_fails_the_run(self):
        with start("halo", f"-n 3 --steps 50 --variant off 'bad: LD_PRELOAD={self.SPOILER} SPOIL_AT=7'") as job:
            self.assertEqual(job.finish(), 1, job)
            self.assertEqual(job.count("WRONG: rank 1 read 1 wrong bytes"), 1, job)

    def test_a_wrong_bit_is_not_forgotten_with_the_rank_that_read_it(self):
        with start("halo", "-n 3 --steps 50 --rate 10 --warmup 40 --restarts 1", LD_PRELOAD=self.SPOILER, SPOIL_AT="0") as job:
            job.wait_for("WRONG")
            job.kill(1)
            self.assertEqual(job.finish(), 1, job)

    def test_a_crash_during_set_up_is_outlived(self):
        result = run("halo", "-n 4 --steps 50 --restarts 1", LD_PRELOAD=program("../lib/libcrasher.so"))
        self.assertEqual((result["steps"], [failure["replaced"] for failure in result["failures"]]), (50, [[1]]))

    def test_without_restarts_a_crash_during_set_up_is_named(self):
        with start("halo", "-n 4 --steps 50", LD_PRELOAD=program("../lib/libcrasher.so")) as job:
            self.assertNotEqual(job.finish(), 0)
            self.assertEqual(sum("host 0 at" in line and "rank 1" in line for line in job.lines), 1, job)


class Comparisons(unittest.TestCase):
    def test_the_programs_in_bench_build_and_run(self):
        sources = Path(__file__).parents[2] / "bench"
        built = Path(self.enterContext(tempfile.TemporaryDirectory())) / "program"
        on_halyard = [program("halyard"), "run", "-n", "2", "--", built]
        for source, command, key in (("peers.c", on_halyard + "grid 5 2 1 1 dirty".split(), "steps_per_s"),
                                     ("small_calls.c", on_halyard + ["10"], "sum_us"),
                                     ("halo.c", on_halyard + ["--steps", "5", "--blocking"], "steps_per_s"),
                                     ("ping.c", on_halyard + ["100"], "messages_per_s")):
            subprocess.check_call([program("oshcc"), "-O2", "-DHALO_SHMEM15", "-DHALYARD", sources / source, "-o", built])
            self.assertGreater(json.loads(subprocess.check_output(command, timeout=LoopbackJob.LONGEST))[key], 0)


if __name__ == "__main__":
    unittest.main()
