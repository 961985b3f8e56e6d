"""Somebody on the job's network who lacks its secret, but can see its packets."""

import contextlib
import resource
import socket
import struct
import threading
from collections import defaultdict

from harness import expect

SO_RCVBUFFORCE = 33
ETH_P_ALL = 3


class Eavesdropper:
    """Keeps the datagrams that cross one machine's port, and what the dialler said first on each TCP connection."""

    OPENING_BYTES = 64 * 1024

    def __init__(self, machine):
        self.datagrams = []  # of (target, payload)
        self._streams = defaultdict(dict)  # by (source, target): the payloads, by offset
        self._first_sequence = {}
        self._socket = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(ETH_P_ALL))
        self._socket.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 128 << 20)
        self._socket.bind((machine.port, 0))
        self._socket.settimeout(0.1)
        self._listening = True
        self._thread = threading.Thread(target=self._listen, daemon=True)
        self._thread.start()

    def stop(self):
        self._listening = False
        self._thread.join()
        self._socket.close()
        expect(self.datagrams and self.openings(), "the eavesdropper heard nothing")

    def openings(self):
        """A list of (target, what was sent, segment by segment)."""
        return [(target, [payloads[at] for at in sorted(payloads)]) for (_, target), payloads in self._streams.items()]

    def _listen(self):
        while self._listening:
            with contextlib.suppress(TimeoutError):
                frame = self._socket.recv(1 << 17)
                if frame[12:14] == b"\x08\x00":
                    self._hear(frame[14:])

    def _hear(self, packet):
        body = packet[(packet[0] & 15) * 4:]
        if packet[9] not in (socket.IPPROTO_TCP, socket.IPPROTO_UDP) or len(body) < 8:
            return
        source_port, target_port, sequence = struct.unpack_from("!HHI", body)
        source, target = (packet[12:16], source_port), (socket.inet_ntoa(packet[16:20]), target_port)
        if packet[9] == socket.IPPROTO_UDP:
            self.datagrams.append((target, body[8:]))
        elif body[13] & 0x12 == 0x02:  # a SYN, and no ACK
            self._first_sequence[source, target] = sequence + 1
        elif (source, target) in self._first_sequence:
            offset = (sequence - self._first_sequence[source, target]) % 2**32
            if offset < self.OPENING_BYTES and (payload := body[(body[12] >> 4) * 4:]):
                self._streams[source, target][offset] = payload


def open_ports(machines, option):
    """Where these machines listen: on TCP with -t, on UDP with -u."""
    return [(machine.address, int(line.split()[3].rsplit(":", 1)[1]))
            for machine in machines for line in machine.output("ss", option, "-lnH").splitlines()]


def _say(target, segments):
    """Pauses after each of the first segments, as the dialler would to hear the challenge."""
    with contextlib.suppress(OSError), socket.create_connection(target, timeout=1) as connection:
        connection.sendall(segments[0])
        connection.settimeout(0.02)
        with contextlib.suppress(TimeoutError):
            connection.recv(4096)
        connection.sendall(b"".join(segments[1:]))


def _damage(payload, rng):
    damaged = bytearray(payload[:rng.choice([len(payload), rng.randint(1, len(payload))])])
    damaged[rng.randrange(len(damaged))] ^= 1 << rng.randrange(8)
    return bytes(damaged)


def _send_datagrams(datagrams):
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sender:
        for target, payload in datagrams:
            with contextlib.suppress(OSError):
                sender.sendto(payload, target)


def send_garbage(streams, datagram_ports, heard, rng):
    """Noise, and real messages with one bit changed, which get further into a parser."""
    for target in streams:
        for size in (1, 47, 48, 64, 5000, 300_000):
            _say(target, [rng.randbytes(size)])
    for target, segments in heard.openings():
        _say(target, [_damage(segments[0], rng), *segments[1:]])
    _send_datagrams((target, rng.randbytes(rng.choice([0, 1, rng.randrange(200), 1400, 20_000])))
                    for _ in range(200) for target in datagram_ports)
    _send_datagrams((target, _damage(payload, rng)) for target, payload in heard.datagrams)


def replay_streams(heard, streams):
    """To where they went before, if that is still open, and otherwise to every port of that machine."""
    for target, segments in heard.openings():
        for port in [target] if target in streams else [port for port in streams if port[0] == target[0]]:
            _say(port, segments)


def replay_datagrams(heard, datagram_ports):
    _send_datagrams((port, payload) for target, payload in heard.datagrams
                    for port in datagram_ports if port[0] == target[0])


@contextlib.contextmanager
def silent_crowd(targets, each):
    """Holds `each` connections open to every target, saying nothing."""
    limit = max(resource.getrlimit(resource.RLIMIT_NOFILE)[1], each * len(targets) + 1000)
    resource.setrlimit(resource.RLIMIT_NOFILE, (limit, limit))
    with contextlib.ExitStack() as crowd:
        for target in targets * each:
            connection = crowd.enter_context(socket.socket())
            connection.setblocking(False)
            connection.connect_ex(target)
        yield
