"""More hosts are cut off than a checkpoint can do without, and they come back."""
import re
import time
import unittest

from harness import Job, Network, enter_private_namespaces, test_program, until


class Cuts(unittest.TestCase):
    def test_nothing_is_lost_if_four_tenths_are_cut_off_for_sixteen_seconds(self) -> None:
        network = Network(10)
        with Job(10, 10, network) as job:
            job.launch_all("run", "--restarts", 9, program=[test_program("store_large_state"), 1, 10**6])
            job.await_matches("saved 3 ", 1)
            network.isolate([network[host] for host in (1, 3, 5, 7)])  # they hold each other's shards
            time.sleep(16)
            said = job.output()
            self.assertEqual(re.findall(r"restored (\d+)", said), ["0"], "it should have needed those hosts")
            saved = int(re.findall(r"saved (\d+)", said)[-1])
            network.heal()
            self.assertGreaterEqual(int(job.await_matches(r"restored (\d+)", 2)[1]), saved, job)
            # A restart for the hosts that come back may fall between any one save and its line.
            until(lambda: max(map(int, re.findall(r"saved (\d+) ", job.output()))) >= saved + 3, job.__str__, interval=0.1)


if __name__ == "__main__":
    enter_private_namespaces()
    unittest.main()
