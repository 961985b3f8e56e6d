"""A reduction's bits depend on the group and the data, and not on the hosts."""
import unittest

from harness.job import Job, test_program


class SameBits(unittest.TestCase):
    def sums_on(self, hosts: int) -> list[str]:
        with Job(hosts, 13) as job:
            job.launch_all("run", program=[test_program("collective_sums")]).await_exit(240)
            return job.output().splitlines()

    def test_sums_are_the_same_on_any_number_of_hosts(self) -> None:
        first = self.sums_on(2)
        self.assertEqual(len(first), 20)
        for hosts in 1, 3, 13:
            self.assertEqual(self.sums_on(hosts), first, f"on {hosts} hosts")


if __name__ == "__main__":
    unittest.main()
