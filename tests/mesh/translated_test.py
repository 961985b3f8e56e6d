"""Launchers in bridged containers whose ports are published one to one, as by `docker run -p`."""
import unittest

from harness import Job, Machine, Network, enter_private_namespaces, test_program
from harness.network import feed

PORTS = "7701-7720"
MEMBER = test_program("launch_member")


class Container:
    """It cannot reach itself at its machine's address."""

    def __init__(self, machine: Machine, address: str) -> None:
        name = f"in-{machine.port}"
        self.address, self.enter = machine.address, ["nsenter", f"--net=/run/netns/{name}"]
        feed("ip -batch -", f"netns add {name}")
        feed("ip -batch -", f"link add docker0 type veth peer eth0 netns {name}", "addr add 172.17.0.1/16 dev docker0",
             "link set docker0 up", prefix=machine.enter)
        feed("ip -batch -", "link set lo up", f"addr add {address}/16 dev eth0", "link set eth0 up", "route add default via 172.17.0.1",
             prefix=self.enter)
        machine.output("sh", "-c", "echo 1 >/proc/sys/net/ipv4/ip_forward")
        feed("nft -f -", f"""table ip docker {{
            chain in {{ type nat hook prerouting priority -100; iifname eth0 meta l4proto {{ tcp, udp }} th dport 7000-7720 dnat to {address}; }}
            chain out {{ type nat hook postrouting priority 100; oifname eth0 masquerade; }}
        }}""", prefix=machine.enter)


class Translated(unittest.TestCase):
    @classmethod
    def setUpClass(cls) -> None:
        network = Network(6)
        cls.alike = [Container(machine, "172.17.0.2") for machine in network[:3]]
        cls.unlike = [Container(machine, f"172.17.0.{number}") for number, machine in enumerate(network[3:], 2)]

    def run_in(self, containers: list[Container], advertises: bool) -> Job:
        job = self.enterContext(Job(3, 6, containers, environment={"HALYARD_PORTS": PORTS, "HALYARD_GRACE": "0"}))
        for host, container in enumerate(containers):
            if advertises:
                job.environment["HALYARD_ADVERTISE"] = container.address
            else:
                job.environment["HALYARD_STARTUP_TIMEOUT"] = "5s"
                job.rendezvous = f"{containers[0].address if host else '172.17.0.2'}:7000"
            job.launch(host, "run", program=["env", "HALYARD_PATHS=tcp", MEMBER])
        job.await_exit(90, success=advertises)
        return job

    def test_hosts_that_advertise_their_machines_addresses_run(self) -> None:
        for containers in self.alike, self.unlike:
            job = self.run_in(containers, True)
            self.assertEqual((job.output().count(" of 6 on host "), [each.err for each in job.launchers.values()]), (6, [""] * 3))

    def test_without_that_hosts_of_one_address_are_named(self) -> None:
        self.assertRegex(self.run_in(self.alike, False).launchers[0].err, "hosts 0 and 1 have the same address, 172.17.0.2.*HALYARD_ADVERTISE")

    def test_and_so_is_a_host_that_is_seen_at_another_address(self) -> None:
        self.assertRegex(self.run_in(self.unlike, False).launchers[1].err,
                         f"its address as 172.17.0.3, but the rendezvous sees it as {self.unlike[1].address}.*HALYARD_ADVERTISE")

    def test_an_address_that_nobody_could_call_is_refused(self) -> None:
        for address in "0.0.0.0", "10.0.0.1:7000":
            job = self.enterContext(Job(2, 2, environment={"HALYARD_ADVERTISE": address}))
            launcher = job.launch(0, "run", program=[MEMBER])
            self.assertEqual(launcher.wait(), 1)
            self.assertIn("HALYARD_ADVERTISE", launcher.last_word)


if __name__ == "__main__":
    enter_private_namespaces()
    unittest.main()
