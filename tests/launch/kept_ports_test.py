"""Ranks keep their ports through restarts, so that the table of endpoints need not be sent again."""
import contextlib
import os
import signal
import socket
import unittest
from pathlib import Path

from endings_test import RESTARTS, EndingsTest
from launching import MEMBER, Started, until
from restarts_test import lives

LISTENING = "0A"


def tcp_ports(launchers: list[Started]) -> dict[int, int]:
    """The port on which each rank's latest process listens."""
    ports = {}
    for rank, (*_, pid) in lives(*launchers).items():
        files = set()
        for descriptor in Path(f"/proc/{pid}/fd").iterdir():
            with contextlib.suppress(FileNotFoundError):
                files.add(os.readlink(descriptor))

        def find() -> bool:  # the kernel's list can skip a line while others' sockets come and go
            for row in map(str.split, Path("/proc/net/tcp").read_text().splitlines()):
                if row[3] == LISTENING and f"socket:[{row[9]}]" in files:
                    ports[rank] = int(row[1].split(":")[1], 16)
            return rank in ports
        until(find, f"rank {rank}'s port")
    return ports


class KeptPorts(EndingsTest):
    def keeps_ports(self, mode: str) -> None:
        launchers = self.stepping(self.hosts(3, 6, MEMBER, mode, self.stop_file, options=RESTARTS), 2)
        before = tcp_ports(launchers)
        self.assertEqual(len(set(before.values())), 6)
        launchers[1].signal_rank(3, signal.SIGKILL)
        self.assertEqual(tcp_ports(self.stepping(launchers, 4)), before)
        self.stop_file.touch()
        self.expect(launchers, 0)

    def test_new_processes_have_the_ports_of_the_old(self) -> None:
        self.keeps_ports("steps")

    def test_so_do_those_that_rejoin(self) -> None:
        self.keeps_ports("rejoin")

    def test_a_rank_whose_port_is_taken_uses_another(self) -> None:
        go = self.folder / "go"
        script = f'echo $HALYARD_RESERVED_PORT is reserved; until [ -e {go} ]; do sleep 0.02; done; exec "$@"'
        launchers = self.hosts(2, 2, "sh", "-c", script, "wrapper", MEMBER, "steps", self.stop_file, options=RESTARTS)
        launchers[1].wait_for("is reserved")
        address = "127.0.0.1", int(launchers[1].out.split()[0])
        with socket.create_server(address), socket.socket(type=socket.SOCK_DGRAM) as datagrams:
            with contextlib.suppress(OSError):  # then another has it, which is as good
                datagrams.bind(address)
            go.touch()
            self.stepping(launchers)
        self.assertNotEqual(tcp_ports(launchers)[1], address[1])
        launchers[0].signal_rank(0, signal.SIGKILL)
        self.assertEqual(tcp_ports(self.stepping(launchers, 2))[1], address[1])
        self.stop_file.touch()
        self.expect(launchers, 0)


if __name__ == "__main__":
    unittest.main()
