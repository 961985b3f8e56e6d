"""Jobs on hosts that have only IPv6. Each host is a network namespace, with two interfaces and no 127.0.0.1."""
import json
import os
import re
import secrets
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

from harness import SKIPPED, Started, enter_private_namespaces, expect, program, test_program

HOSTS = 3
HALYARD, SEISMIC, MEMBER = program("halyard"), program("halyard-seismic"), test_program("launch_member")
SHOT = SEISMIC, "--size", "16x4x8", "--steps", 60, "--checkpoint-every", 20


def shell(script):
    subprocess.run(["sh", "-ec", script], check=True)


def make_network():
    for net in "ab":
        shell(f"ip link add name {net} type bridge mcast_snooping 0; ip link set dev {net} up")
    for host in range(HOSTS):
        shell(f"ip netns add h{host}; ip -n h{host} link set lo up; ip -n h{host} address del 127.0.0.1/8 dev lo;"
              f"ip netns exec h{host} sh -c 'echo 0 >/proc/sys/net/ipv6/conf/default/accept_dad'")
        for net in "ab":
            shell(f"ip link add {net}{host} type veth peer name net{net} netns h{host};"
                  f"ip link set {net}{host} master {net} up; ip -n h{host} link set net{net} up;"
                  f"ip -n h{host} address add fd00:{net}::{host + 1}/64 dev net{net} nodad")
    Path("/run/hosts").write_text("fd00:a::1 first\n192.0.2.1 first\n")
    shell("mount --bind /run/hosts /etc/hosts")


class Launcher(Started):
    def __init__(self, host, *arguments, **settings):
        environment = os.environ | {f"HALYARD_{name}": value for name, value in settings.items()}
        super().__init__(["ip", "netns", "exec", f"h{host}", HALYARD, *arguments], environment, stderr=subprocess.STDOUT)

    def finish(self, status=0):
        """Returns the output."""
        expect(self.wait() == status, f"it ended with status {self.process.returncode}: {self}")
        return self.out


class Jobs(unittest.TestCase):
    def setUp(self):
        self.secret = secrets.token_hex()
        self.stop_file = Path(self.enterContext(tempfile.TemporaryDirectory())) / "stop"

    def start(self, host, *arguments, **settings):
        launcher = Launcher(host, *arguments, SECRET=self.secret, **settings)
        self.addCleanup(launcher.close)
        return launcher

    def host(self, index, *command, rendezvous="[fd00:a::1]:7000", namespace=None, **settings):
        return self.start(index if namespace is None else namespace, "run", "-n", 2 * HOSTS, "--hosts", HOSTS,
                          "--host-index", index, "--rendezvous", rendezvous, "--restarts", 2, "--", *command, **settings)

    def checksum(self, launchers):
        return re.findall("checksum .*", "".join(launcher.finish() for launcher in launchers))

    def test_a_shot_with_a_crash_gives_one_checksum_however_the_hosts_are_addressed(self):
        wanted = self.checksum([self.start(0, "run", "-n", 2, "--", *SHOT, PATHS="tcp")])
        self.assertEqual(len(wanted), 1)
        for how in ({}, {"rendezvous": "first:7000", "INTERFACES": "neta,fd00:b::/64"},
                    {"rendezvous": "[::1]:7000", "namespace": 0}):
            launchers = [self.host(index, *SHOT, "--crash", "3@30", **how) for index in range(HOSTS)]
            self.assertEqual(self.checksum(launchers), wanted, how)

    def test_a_job_outlives_one_of_two_networks_and_is_seen_from_another_host(self):
        launchers = [self.host(index, MEMBER, "steps", self.stop_file, rendezvous="[fd00:b::1]:7000", INTERFACES="neta,netb")
                     for index in range(HOSTS)]
        for launcher in launchers:
            launcher.wait_for("is stepping", 2)
        sample = json.loads(self.start(1, "why", "--json", "--pid", launchers[1].process.pid).finish())
        self.assertEqual(sample["unseen_hosts"], [], sample)
        shell("ip link set dev a down")
        self.addCleanup(shell, "ip link set dev a up")
        self.stop_file.touch()
        for launcher in launchers:
            self.assertNotIn("incarnation 1", launcher.finish())

    def test_a_spare_takes_a_lost_hosts_ranks(self):
        command = MEMBER, "steps", self.stop_file
        rendezvous = "[fd00:a::1]:7000,[fd00:a::2]:7000"
        lost, *launchers = [self.host(index, *command, rendezvous=rendezvous) for index in range(HOSTS)]
        spare = self.start(2, "run", "-n", 2 * HOSTS, "--hosts", HOSTS, "--spare", "--rendezvous", rendezvous,
                           "--restarts", 2, "--", *command)
        lost.wait_for("is stepping", 2)
        lost.process.kill()
        spare.wait_for("is stepping", 2)
        self.stop_file.touch()
        for launcher in *launchers, spare:
            launcher.finish()

    def test_ranks_with_different_versions_are_told_so(self):
        shell("ip -n h2 address add 192.0.2.3/24 dev neta")
        self.addCleanup(shell, "ip -n h2 address del 192.0.2.3/24 dev neta")
        # A host that has both versions follows the rendezvous, unless it is told otherwise.
        for launcher in [self.host(index, MEMBER, "hello", INTERFACES="neta") for index in range(HOSTS)]:
            launcher.finish()
        launchers = [self.host(index, MEMBER, "hello", INTERFACES="neta", IP_VERSION="4") for index in range(HOSTS)]
        launchers[0].wait_for(re.escape("on host 2 has 192.0.2.3; a job uses one version of IP"))

    def test_a_malformed_rendezvous_is_explained(self):
        for text, words in (("::1:7000", "in brackets"), ("[::1]", "not ADDR:PORT"), ("[first]:7000", "not an IPv6"),
                            ("[fe80::1%neta]:7000", "link-local")):
            self.assertIn(words, self.host(0, "true", rendezvous=text).finish(1))


if __name__ == "__main__":
    enter_private_namespaces()
    if subprocess.run("ip address add fd00::1/64 dev lo".split(), capture_output=True).returncode:
        print("skipped: this needs IPv6")
        sys.exit(SKIPPED)
    make_network()
    unittest.main()
