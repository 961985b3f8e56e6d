"""What a launcher does about callers that are not of its job, or not of its version."""
import os
import resource
import signal
import socket
import subprocess
import sys
import unittest

from launching import HANG_SECONDS, MEMBER, LaunchTest, until

DESCRIPTORS = 1024


def listening_ports(pid):
    lines = subprocess.check_output(["ss", "-Hltnp"], text=True).splitlines()
    return [int(line.split()[3].rpartition(":")[2]) for line in lines if f"pid={pid}," in line]


class Intruders(LaunchTest):
    def test_strangers_at_all_of_its_hubs_leave_a_launcher_the_descriptors_for_a_replacement(self):
        resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
        ports = [self.port, self.reserve_port(), self.reserve_port()]
        settings = dict(options=["--restarts", 1], rendezvous=",".join(f"127.0.0.1:{port}" for port in ports),
                        before=["prlimit", f"--nofile={DESCRIPTORS}"], FAILURE_TIMEOUT="off")
        first = self.host(0, 2, 4, MEMBER, "resilient", self.stop_file, **settings)
        until(lambda: set(ports) <= set(listening_ports(first.process.pid)), "host 0 to serve every address")
        hosts = [first, self.host(1, 2, 4, MEMBER, "resilient", self.stop_file, **settings)]
        first.wait_for("is stepping", 2)
        for port in ports:
            for _ in range(DESCRIPTORS // 2):
                self.enterContext(socket.create_connection(("127.0.0.1", port)))
            with socket.create_connection(("127.0.0.1", port), HANG_SECONDS) as last:
                last.sendall(b"?")
                self.assertEqual(last.recv(1), b"")  # so all those before it have been accepted
        self.assertLess(len(os.listdir(f"/proc/{first.process.pid}/fd")), DESCRIPTORS * 2 // 3)
        first.signal_rank(0, signal.SIGKILL)
        first.wait_for("rank 0 is stepping", 2)
        self.stop_file.touch()
        self.expect(hosts, 0)

    def test_a_library_of_another_version_is_told_so(self):
        job = self.run_job(1, sys.executable, "-c", """if True:
            import os
            launcher = int(os.environ["HALYARD_LAUNCHER_FD"])
            os.write(launcher, bytes(8))
            os.set_blocking(launcher, True)
            print(os.read(launcher, 1024))""")
        job.wait_for("another version of Halyard")


if __name__ == "__main__":
    unittest.main()
