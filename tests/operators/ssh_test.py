"""`halyard run --hostfile` through OpenSSH. Each machine is a network namespace with an sshd, whose keys the test makes."""
import os
import re
import secrets
import shutil
import signal
import subprocess
import sys
import unittest
from pathlib import Path

from harness import SKIPPED, Machine, Network, Started, enter_private_namespaces, send_signal, until
from operating import HALYARD, WALKER, Case

SSHD = "/usr/sbin/sshd"
NAMES = ["alder", "birch", "cedar", "elm"]
DOCS = Path(__file__).resolve().parents[2] / "docs"


class OverSsh(Case):
    network: Network

    @classmethod
    def setUpClass(cls) -> None:
        """This /run, and the mounts, are private."""
        cls.network = Network(len(NAMES))
        os.mkdir("/run/sshd", 0o755)
        Path("/run/hosts").write_text("127.0.0.1 localhost\n" + "".join(f"{each.address} {name}\n" for each, name in zip(cls.network, NAMES)))
        subprocess.run(["mount", "--bind", "/run/hosts", "/etc/hosts"], check=True)
        for key in ("host", "user"):
            subprocess.run(["ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", f"/run/{key}-key"], check=True)
        Path("/run/known").write_text("* " + Path("/run/host-key.pub").read_text())
        Path("/run/sshd.conf").write_text(
            "HostKey /run/host-key\nAuthorizedKeysFile /run/user-key.pub\nAuthenticationMethods publickey\nStrictModes no\n"
            "PidFile none\nPermitUserRC no\nSetEnv HOME=/run\nAcceptEnv *SAN_OPTIONS\n")
        Path("/run/ssh.conf").write_text(
            "IdentityFile /run/user-key\nIdentityAgent none\nUserKnownHostsFile /run/known\nKexAlgorithms curve25519-sha256\n"
            "SendEnv *SAN_OPTIONS\n")

    def setUp(self) -> None:
        super().setUp()
        self.servers = [self.start(*machine.enter, SSHD, "-D", "-e", "-f", "/run/sshd.conf") for machine in self.network]
        self.addCleanup(self.clear_up)
        for server in self.servers:
            server.wait_for("Server listening on 0.0.0.0")
        self.script("ssh", f'exec {shutil.which("ssh")} -F /run/ssh.conf "$@"')
        self.environment["PATH"] = f"{self.folder}:{os.environ['BINARIES']}:{os.environ['PATH']}"
        self.environment["no_proxy"] = "*"
        (self.folder / "hosts").write_text("\n".join(NAMES))

    def clear_up(self) -> None:
        send_signal(Network.processes(self.network), signal.SIGKILL)
        for machine in self.network:
            machine.plug(True)
        for enter in [[], *(machine.enter for machine in self.network)]:
            subprocess.run([*enter, "ip", "neigh", "flush", "all"], check=True)

    def walk(self) -> Started:
        job = self.start(HALYARD, "run", "-n", 3, "--hostfile", "hosts", "--hosts", 3, "--restarts", 3, *self.serve, WALKER)
        job.wait_for("walking", 3)
        self.await_metrics(job, hosts=3, spares=1, checkpoint_step=10)
        return job

    def await_idle(self, machines: list[Machine]) -> None:
        until(lambda: set(Network.processes(machines)) <= {server.process.pid for server in self.servers}, "only the servers to be left")

    def test_the_manuals_commands_print_what_it_says(self) -> None:
        for page in ("cluster.md", "metrics.md"):
            with self.subTest(page):
                lines = "".join(re.findall(r"(?ms)^```console\n(.*?)^```", (DOCS / page).read_text())).splitlines()
                shell = self.start("bash", "-ec", "\n".join(line[2:] for line in lines if line.startswith("$ ")))
                self.assertEqual((shell.wait(), shell.out.splitlines()), (0, [line for line in lines if not line.startswith("$ ")]), shell)
                self.assertNotEqual(shell.out, "")

    def test_the_secret_is_on_no_command_line_and_ctrl_c_ends_everything(self) -> None:
        self.environment["HALYARD_SECRET"] = secret = secrets.token_hex(16)
        job = self.walk()
        commands = subprocess.check_output(["sh", "-c", "cat /proc/[0-9]*/cmdline || true"], stderr=subprocess.DEVNULL).decode()
        self.assertIn("--host-index=2", commands)
        self.assertNotIn(secret, commands + job.out + job.err)
        os.killpg(job.process.pid, signal.SIGINT)
        self.assertEqual(job.wait(), 130, job)
        self.await_idle(self.network)

    def test_the_commands_death_ends_everything(self) -> None:
        self.walk().process.kill()
        self.await_idle(self.network)

    def test_the_job_and_its_metrics_outlive_the_silent_loss_of_the_first_machine(self) -> None:
        job = self.walk()
        self.network[0].plug(False)
        send_signal(Network.processes(self.network[:1]), signal.SIGKILL)
        job.wait_for("resumed at 10", 3)
        job.wait_for("walking", 6)
        self.assertGreaterEqual(self.await_metrics(job, hosts=3, spares=0)["restarts_total"], 1)
        self.finish(job, 3)
        self.assertIn("lost alder", job.err)
        self.await_idle(self.network)

    def test_a_machine_whose_ssh_breaks_leaves_and_the_job_goes_on(self) -> None:
        job = self.walk()
        send_signal([pid for pid in job.descendants() if b"\0birch\0" in Path(f"/proc/{pid}/cmdline").read_bytes()], signal.SIGKILL)
        self.await_idle(self.network[1:2])
        job.wait_for("resumed at [1-9]", 3)
        self.finish(job, 3)

    def test_launchers_end_when_the_command_has_long_been_silent(self) -> None:
        self.environment |= {"HALYARD_REJOIN_TIMEOUT": "8s"}
        self.walk().process.send_signal(signal.SIGSTOP)
        self.await_idle(self.network)

    def test_a_spare_takes_the_place_of_a_machine_with_no_sshd(self) -> None:
        self.servers[0].close()
        job = self.start(HALYARD, "run", "-n", 3, "--hostfile", "hosts", "--hosts", 3, "--restarts", 1, WALKER)
        self.finish(job, 3)
        self.assertRegex(job.err, "(?s)Connection refused.*elm takes its place")


if __name__ == "__main__":
    if not os.path.exists(SSHD):
        print("skipped: this needs sshd, from `scripts/install-packages sshd`")
        sys.exit(SKIPPED)
    enter_private_namespaces()
    unittest.main()
