"""Compression in jobs of several hosts, and in the example's solver."""
import unittest

from harness import LoopbackJob, program, test_program


class Hosts(unittest.TestCase):
    def test_auto_switches_between_hosts(self):
        arguments = ["-n", "3", "--", test_program("halo_job_test"), "--gtest_filter=Automatic.*"]
        with LoopbackJob(["run"], arguments, hosts=3) as job:
            self.assertEqual(job.finish(), 0, job)


class Solver(unittest.TestCase):
    def checksum(self, *options, hosts=1, **environment):
        arguments = ["-n", "4", "--restarts", "1", "--", program("halyard-seismic"), "--size", "24x24x24", "--steps", "260"]
        with LoopbackJob(["run"], [*arguments, *options], hosts=hosts, HALYARD_PATHS="tcp", **environment) as job:
            self.assertEqual(job.finish(), 0, job)
            self.assertRegex(job.lines[-1], "^checksum ")
            return job.lines[-1]

    def test_the_checksum_is_the_same_whatever_happens_to_compression(self):
        expected = self.checksum(HALYARD_COMPRESS="off")
        self.assertEqual(self.checksum(hosts=2), expected)
        self.assertEqual(self.checksum("--crash", "1@150", HALYARD_COMPRESS="on", HALYARD_IMPAIR="history=0.02"), expected)

    def test_a_rounded_checksum_is_another_and_just_as_constant(self):
        expected = self.checksum("--bits", "12", HALYARD_COMPRESS="off")
        self.assertNotEqual(self.checksum(HALYARD_COMPRESS="off"), expected)
        self.assertEqual(self.checksum("--bits", "12", hosts=2), expected)
        self.assertEqual(self.checksum("--bits", "12", "--crash", "1@150", HALYARD_COMPRESS="on", HALYARD_IMPAIR="history=0.02"), expected)


if __name__ == "__main__":
    unittest.main()
