"""What another user of a job's machines can do with their addresses. Each machine is a network namespace."""
import select
import socket
import tempfile
import unittest
from pathlib import Path

from harness import HANG_SECONDS, Job, Network, enter_private_namespaces
from harness.network import feed
from launching import MEMBER

BRIDGE = "172.17.0.1"  # as Docker gives to every machine
PORTS = [range(9000, 9004), range(9100, 9104)]


class Strangers(unittest.TestCase):
    def setUp(self):
        self.network = Network(2)
        self.stop_file = Path(self.enterContext(tempfile.TemporaryDirectory())) / "stop"
        self.job = self.enterContext(Job(2, 2, self.network, environment={"HALYARD_INTERFACES": "docker0,eth0"}))
        self.listeners = []
        for host, machine in enumerate(self.network):
            with machine.inside():
                self.listeners += [self.enterContext(socket.create_server(("", port))) for port in PORTS[1 - host]]

    def add_bridge(self, host, state="up"):
        feed("ip -batch -", "link add docker0 type bridge", f"addr add {BRIDGE}/16 dev docker0", "link set docker0 up",
             f"link set docker0 {state}", prefix=self.network[host].enter)

    def start(self):
        for host, ports in enumerate(PORTS):
            self.job.environment["HALYARD_PORTS"] = f"{ports[0]}-{ports[-1]}"
            self.job.launch(host, "run", program=[MEMBER, "steps", self.stop_file])
        self.job.await_matches("is stepping", 2)

    def make_new_paths(self):
        for _ in range(3):  # each new path is tried at the next address
            self.network[0].reset_connections()
            if select.select(self.listeners, [], [], 1)[0]:
                break

    def finish(self):
        """Returns the stranger's listeners that have been called."""
        self.stop_file.touch()
        self.job.await_exit(HANG_SECONDS)
        return select.select(self.listeners, [], [], 0)[0]

    def test_no_rank_calls_an_address_of_its_peer_that_is_also_its_own_machines(self):
        self.add_bridge(0)
        self.add_bridge(1)
        self.start()
        self.assertEqual(self.finish(), [], "the stranger could have passed these calls on")

    def test_nor_if_that_interface_is_down(self):
        self.add_bridge(0, "down")
        self.add_bridge(1)
        self.start()
        self.assertEqual(self.finish(), [], "the stranger could have passed these calls on")

    def test_nor_if_a_whole_block_is_routed_to_its_machine(self):
        feed("ip -batch -", "route add local 172.17.0.0/16 dev lo", prefix=self.network[0].enter)
        self.add_bridge(1)
        self.start()
        self.assertEqual(self.finish(), [], "the stranger could have passed these calls on")

    def test_nor_a_second_address_that_an_interface_has_gained_since_the_start(self):
        self.add_bridge(1)
        self.start()
        feed("ip -batch -", "link add docker0 type bridge", "addr add 172.17.0.2/16 dev docker0",
             f"addr add {BRIDGE}/16 dev docker0", "link set docker0 up", prefix=self.network[0].enter)
        self.make_new_paths()
        self.assertEqual(self.finish(), [], "the stranger could have passed these calls on")

    def test_it_says_nothing_to_an_address_that_its_machine_has_gained_since_the_start(self):
        self.add_bridge(1)
        self.start()
        self.add_bridge(0)
        self.make_new_paths()
        for listener in self.finish():
            with listener.accept()[0] as call:
                self.assertEqual(call.recv(1), b"", "the stranger could have passed this on")


if __name__ == "__main__":
    enter_private_namespaces()
    unittest.main()
