"""A switch between the machines of a Network that records all that passes, and can flip bits as a faulty one does."""
import collections
import fcntl
import os
import random
import struct
import threading
from pathlib import Path

from .network import BRIDGE_ADDRESS, Network, feed

PURPOSES = {1: "frames", 3: "rendezvous", 4: "tools", 5: "abort", 6: "control", 7: "relayed"}  # as in a hello


class Switch:
    """`chances` gives, for a kind of connection, the chance that a packet has a bit flipped. TCP's checksum stays right."""

    def __init__(self, network: Network, mtu: int) -> None:
        self.chances: dict[str, float] = {}
        self.flips: collections.Counter[str] = collections.Counter()
        self.between: set[str] | None = None  # the addresses whose packets to each other are harmed; by default all
        self.watched: list[bytes] = []
        self.seen: set[bytes] = set()  # of those
        self._kinds: dict[frozenset[bytes], str] = {}
        self._random = random.Random(1)
        self._tun = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(self._tun, 0x400454CA, struct.pack("16sH22x", b"faulty", 0x1001))  # TUNSETIFF, with bare IP packets
        for name, value in ("ip_forward", "1"), ("conf/all/rp_filter", "0"), ("conf/faulty/rp_filter", "0"):
            Path("/proc/sys/net/ipv4", name).write_text(value)
        feed("ip -batch -", f"link set faulty mtu {mtu} txqueuelen 20000 up", "route add default dev faulty table 7",
             "rule add iif switch lookup 7")
        for machine in network:
            feed("ip -batch -", *(f"route add {other.address} via {BRIDGE_ADDRESS}" for other in network if other is not machine),
                 prefix=machine.enter)
        threading.Thread(target=self._forward, daemon=True).start()

    def _forward(self) -> None:
        while True:
            packet = os.read(self._tun, 65536)
            self.seen.update(pattern for pattern in self.watched if pattern in packet)
            if packet[0] == 0x45 and packet[9] == 6 and len(packet) > (start := 20 + (packet[32] >> 4) * 4):
                packet = self._harm(packet, start)
            os.write(self._tun, packet)

    def _kind_of(self, packet: bytes, payload: bytes) -> str:
        ends = frozenset((packet[12:16] + packet[20:22], packet[16:20] + packet[22:24]))
        if payload.startswith(b"HLYD") and len(payload) == 64:
            self._kinds[ends] = "shards" if payload[5] == 6 and payload[6] & 1 else PURPOSES.get(payload[5], "other")
        return self._kinds.get(ends, "other")

    def _harm(self, packet: bytes, start: int) -> bytes:
        payload = bytearray(packet[start:])
        kind = self._kind_of(packet, payload)
        addresses = {".".join(map(str, packet[at:at + 4])) for at in (12, 16)}
        if self._random.random() >= self.chances.get(kind, 0) or not addresses <= (self.between or addresses):
            return packet
        self.flips[kind] += 1
        payload[self._random.randrange(len(payload))] ^= 1 << self._random.randrange(8)
        segment = packet[20:36] + bytes(2) + packet[38:start] + payload
        summed = packet[12:20] + struct.pack("!HH", 6, len(segment)) + segment + bytes(len(segment) % 2)
        return packet[:36] + struct.pack("!H", -int.from_bytes(summed, "big") % 65535) + segment[18:]
