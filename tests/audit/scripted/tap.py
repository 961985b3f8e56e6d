"""What someone without the secret can see: a machine's packets, its sockets, and the command lines."""
import collections
import contextlib
import pathlib
import re
import socket
import struct
import subprocess

EVERY_PROTOCOL, IP, SO_RCVBUFFORCE = 3, b"\x08\x00", 33
SYN, ACK = 0x02, 0x10

Packet = collections.namedtuple("Packet", "tcp source target flags payload")
Listener = collections.namedtuple("Listener", "kind address pid")


class Tap:
    """Overhears a machine's link."""

    def __init__(self, machine):
        self.socket = socket.socket(socket.AF_PACKET, socket.SOCK_RAW | socket.SOCK_NONBLOCK)
        self.socket.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 64 << 20)
        self.socket.bind((machine.port, EVERY_PROTOCOL))
        self.heard = []

    def packets(self):
        with contextlib.suppress(BlockingIOError):
            while frame := self.socket.recv(1 << 17):
                if frame[12:14] == IP and frame[23] in (socket.IPPROTO_TCP, socket.IPPROTO_UDP):
                    self.heard.append(parse(frame[14:]))
        return self.heard

    def calls(self):
        """The address that each connection dialled, and all that its dialler sent. Nothing is lost on this network."""
        said = {}
        for packet in self.packets():
            if packet.flags & (SYN | ACK) == SYN:
                said[packet.source, packet.target] = b""
            elif packet.tcp and (packet.source, packet.target) in said:
                said[packet.source, packet.target] += packet.payload
        return [(target, data) for (_, target), data in said.items() if data]


def parse(ip):
    tcp, segment = ip[9] == socket.IPPROTO_TCP, ip[(ip[0] & 15) * 4:]
    source, target = zip((socket.inet_ntoa(ip[12:16]), socket.inet_ntoa(ip[16:20])), struct.unpack("!HH", segment[:4]))
    return Packet(tcp, source, target, segment[13] if tcp else 0, segment[(segment[12] >> 4) * 4 if tcp else 8:])


def listeners(machine):
    """Those of kind tcp, udp, u_str and u_dgr, each with an address that Python's sockets take."""
    found = set()
    for line in subprocess.check_output(machine.enter + ["ss", "-Hlnptux"], text=True).splitlines():
        kind, _, _, _, name, *_ = line.split()
        host, _, port = name.rpartition(":")
        if pid := re.search(r"pid=(\d+)", line):
            address = name.replace("@", "\0", 1) if kind.startswith("u_") else (host.split("%")[0], int(port))
            found.add(Listener(kind, address, int(pid[1])))
    return sorted(found, key=str)


def sockets_from(machine, pid):
    """The process's TCP connections with that machine, which it held both before and after they were listed."""
    def descriptors():
        names = set()
        for path in pathlib.Path(f"/proc/{pid}/fd").iterdir():
            with contextlib.suppress(OSError):
                names.add(str(path.readlink()))
        return names

    before, peer = descriptors(), socket.inet_aton(machine.address)[::-1].hex().upper()
    rows = [line.split() for line in pathlib.Path(f"/proc/{pid}/net/tcp").read_text().splitlines()]
    return before & {f"socket:[{row[9]}]" for row in rows if row[2].startswith(peer)} & descriptors()


def command_lines_with(text):
    lines = []
    for path in pathlib.Path("/proc").glob("[0-9]*/cmdline"):
        with contextlib.suppress(OSError):
            lines.append(path.read_bytes())
    return [line for line in lines if text.encode() in line]
