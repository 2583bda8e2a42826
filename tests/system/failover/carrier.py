"""A carrier that can drop, forge and repeat packets, and a flow of payments across it.

alice --1-- hub --2-- north --4-- bob     The way through north is the faster.
              `---3-- south --5---'       The test holds north's end of link 2.
"""

import select
import socket
import struct
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass
from itertools import count
from pathlib import Path

from harness.applications import Application
from harness.domains import Network
from harness.gateways import MEMBERS, Gateway, Reply
from harness.packets import SCION_PATH, UDP
from harness.segments import isd_as_number
from harness.stand_ins import udp_socket
from harness.timing import Later, sleep_until, wait
from harness.verdict import need

HUB, NORTH, SOUTH = "1-ff00:0:1", "1-ff00:0:2", "1-ff00:0:3"
# The first byte of a payload (docs/reference/protocol/messages.md).
HELLO, WELCOME, DATA, BUSY = 0x21, 0x29, 0x22, 0x2F
BODY = bytes(600)
# For the gateways' logs. One whose disk stalls refuses payments, which then take no path.
MEMORY = Path("/dev/shm")


@dataclass
class Packet:
    """UDP over SCION between IPv4 hosts."""

    data: bytes

    @property
    def datagram(self) -> bytes:
        return self.data[self.data[5] * 4 :]

    @property
    def kind(self) -> int:
        return self.datagram[8]

    @property
    def name(self) -> bytes:
        """Its session and number."""
        return self.datagram[9:21]

    def reply(self, protocol: int, payload: bytes) -> bytes:
        """A packet from north to this one's sender."""
        (meta,) = struct.unpack_from(">I", self.data, 36)
        lengths = [it for shift in (0, 6, 12) if (it := meta >> shift & 63)]
        infos = [self.data[40 + 8 * n :][:8] for n in reversed(range(len(lengths)))]
        hops = [self.data[40 + 8 * len(lengths) + 12 * n :][:12] for n in reversed(range(sum(lengths)))]
        hop = len(hops) - (meta >> 24 & 63)
        info = sum(hop >= sum(lengths[: n + 1]) for n in range(len(lengths)))
        meta = info << 30 | hop << 24 | sum(it << shift for it, shift in zip(lengths, (12, 6, 0)))
        rest = self.data[20:28] + struct.pack(">Q", isd_as_number(NORTH)) + self.data[32:36] + self.data[28:32]
        rest += struct.pack(">I", meta) + b"".join([bytes([it[0] ^ 1]) + it[1:] for it in infos] + hops)
        return struct.pack(">IBBHB3x", 1, protocol, self.data[5], len(payload), SCION_PATH) + rest + payload

    def udp_reply(self, port: int, payload: bytes) -> bytes:
        return self.reply(UDP, struct.pack(">H2sH2x", port, self.datagram[:2], 8 + len(payload)) + payload)


class Carrier:
    """`outward` and `homeward` see the gateways' packets, and say which pass. All else passes."""

    def __init__(
        self,
        application: Application | None = None,
        policy: Path | None = None,
        is_south_far: bool = False,
        south_delay: float = 0.02,
    ) -> None:
        self.outward: Callable[[Packet], bool] = lambda packet: True
        self.homeward: Callable[[Packet], bool] = lambda packet: True
        self.keys, self.ports = count(), set[bytes]()
        net = Network()
        hub, north, south = (net.add(*it, core=True) for it in (("hub", HUB), ("north", NORTH), ("south", SOUTH)))
        alice, bob = (net.add(it, MEMBERS[it]) for it in ("alice", "bob"))
        for upper, lower in (hub, alice), (hub, north), (hub, south), (north, bob), (south, bob):
            net.link(upper, "core" if lower.core else "child", lower)
        for member in net.members:
            slow = {it: 10 for it in member.interfaces if it in ("3", "5")}
            member.settings = {"bundles": False, "latency_ms": slow}
        self.near, self.far = udp_socket(("127.1.2.3", 50000)), udp_socket(("127.1.2.4", 50000))
        for member, end in (hub, self.near), (north, self.far):
            member.interfaces["2"]["underlay"]["remote"] = "%s:%d" % end.getsockname()
        Later(self.carry)
        if is_south_far:
            ends = [udp_socket((f"127.1.3.{it}", 50000)) for it in (3, 4)]
            for side, member in enumerate((hub, south)):
                member.interfaces["3"]["underlay"]["remote"] = "%s:%d" % ends[side].getsockname()
                Later(delay, ends[side], ends[1 - side], (f"127.1.3.{2 - side}", 50000), south_delay)
        net.found(hub)
        net.start()
        for source, to in (alice, bob), (bob, alice):
            wait(f"paths from {source.name}", lambda: source.reaches(to, [north, south]), 60)
        self.application = application or Application()
        self.payer = Gateway("alice", policy=policy, state=MEMORY / "alice")
        self.payee = Gateway("bob", self.application, state=MEMORY / "bob")
        self.ports = {int(it.address.rpartition(":")[2].split("/")[0]).to_bytes(2) for it in (self.payer, self.payee)}
        self.payer.warm(self.payee)
        wait("the flow to settle on north", lambda: all(map(crosses_north, self.pay(1))), 60)

    def carry(self) -> None:
        while True:
            for end in select.select([self.near, self.far], [], [])[0]:
                packet = Packet(end.recv(65536, socket.MSG_DONTWAIT))
                passes, send = (self.outward, self.send_on) if end is self.near else (self.homeward, self.send_back)
                if packet.data[4] != UDP or packet.datagram[:2] not in self.ports or passes(packet):
                    send(packet.data)

    def send_on(self, data: bytes) -> None:
        self.far.sendto(data, ("127.1.2.2", 50000))

    def send_back(self, data: bytes) -> None:
        self.near.sendto(data, ("127.1.2.1", 50000))

    def pay(self, seconds: float, rate: int = 50) -> list[Reply]:
        """Pays at a steady rate, and returns the replies in order."""
        began, posts = time.monotonic(), []
        for number in range(int(seconds * rate)):
            sleep_until(began + number / rate)
            posts.append(Later(self.payer.post, self.payee, f"payment-{next(self.keys)}", BODY, 5))
        replies = [it.result() for it in posts]
        need(all(it.status for it in replies), "the payer's gateway does not reply")
        return replies


def delay(source: socket.socket, sink: socket.socket, to: tuple[str, int], seconds: float) -> None:
    while True:
        threading.Timer(seconds, sink.sendto, (source.recv(65536), to)).start()


def crosses_north(reply: Reply) -> bool:
    need("networks" in reply.body, f"a payment took no path: {reply.body}")
    return NORTH in reply.body["networks"]
