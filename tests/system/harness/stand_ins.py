"""What surrounds a router: hosts, a neighbour's BFD, and a replica's questions."""

import contextlib
import hmac
import os
import random
import select
import socket
import struct
import time
from time import monotonic as now
from typing import NamedTuple

from .packets import BFD, SCMP, UDP, Arrival, Path, datagram, one_hop, packet, read, segment
from .routers import Member, end
from .timing import Later, comes_true

DOWN, INIT, UP = 1, 2, 3
# The second form has an IPv6 zone.
Address = tuple[str, int] | tuple[str, int, int, int]


def udp_socket(address: Address) -> socket.socket:
    udp = socket.socket(socket.AF_INET6 if ":" in address[0] else socket.AF_INET, socket.SOCK_DGRAM)
    udp.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
    udp.bind(address)
    return udp


class Receiver:
    """Keeps the SCION packets that have reached it."""

    member: Member
    address: tuple[int, str, int]

    def __init__(self) -> None:
        self.arrivals: list[Arrival] = []

    def data(self, since: float = 0) -> list[bytes]:
        return [each.payload[8:] for each in list(self.arrivals) if each.protocol == UDP and each.at >= since]

    def errors(self, kind: int, since: float = 0) -> list[Arrival]:
        return [
            each
            for each in list(self.arrivals)
            if each.protocol == SCMP and each.payload[0] == kind and each.at >= since
        ]


class Host(Receiver):
    """One socket of a plain SCION application."""

    def __init__(self, member: Member, port: int = 40000, host: str = "") -> None:
        super().__init__()
        self.member, self.address = member, (member.number, host or member.host, port)
        self.socket = udp_socket(self.address[1:])
        Later(self.listen)

    def listen(self) -> None:
        while True:
            if arrival := read(self.socket.recv(65536)):
                self.arrivals.append(arrival)

    def send(self, to: Receiver, path: Path, data: bytes) -> None:
        self.socket.sendto(datagram(self.address, to.address, path, data), self.member.internal)

    def reaches(self, to: Receiver, seconds: float = 1) -> bool:
        """Whether a packet to a host or `Neighbour` one link away arrives."""
        mark, path = os.urandom(8), segment(self.member, to.member)

        def has_arrived() -> bool:
            if mark in to.data():
                return True
            self.send(to, path, mark)
            return False

        return comes_true(seconds, has_arrived, 0.05)


class Neighbour(Receiver):
    """The router at the far end of a link: BFD (RFC 5880) over one-hop packets, and no bundles.

    With `stock`, it departs from the RFC where the router of scionproto/scion does: it discards polls, sends only when
    its timer runs out, and learns the other end's discriminator only while it has none.
    """

    def __init__(
        self,
        number: int,
        ours: Member,
        tx: float = 0.2,
        rx: float = 0.2,
        stock: bool = False,
        local: Address | None = None,
        remote: Address | None = None,
    ) -> None:
        super().__init__()
        self.member, self.ours = Member(number), ours
        self.address = (number, self.member.host, 40000)
        self.socket = udp_socket(local or end(number, ours.number))
        self.remote = remote or end(ours.number, number)
        self.tx, self.rx, self.stock = tx, rx, stock
        self.deaf = self.mute = False
        self.state, self.mine, self.yours, self.your_rx = DOWN, random.randrange(1, 1 << 32), 0, 0.0
        self.expires, self.due = float("inf"), now() + stock
        self.heard_at = self.sent_at = 0.0
        self.strangers: set[str] = set()
        Later(self.work)

    def cut(self) -> None:
        self.deaf = self.mute = True

    def mend(self) -> None:
        self.deaf = self.mute = False

    def desired_tx(self) -> float:
        is_slowed = self.state == DOWN if self.stock else self.state != UP
        return (1 if self.stock else max(1, self.tx)) if is_slowed else self.tx

    def rearm(self) -> None:
        self.due = now() + max(self.desired_tx(), self.your_rx) * random.uniform(0.75, 1)

    def transmit(self, data: bytes) -> None:
        if not self.mute:
            with contextlib.suppress(OSError):
                self.socket.sendto(data, self.remote)

    def keepalive(self, flags: int = 0) -> None:
        control = struct.pack(
            ">BBBBIIIII",
            0x20,
            self.state << 6 | flags,
            3,
            24,
            self.mine,
            self.yours,
            int(self.desired_tx() * 1e6),
            int(self.rx * 1e6),
            0,
        )
        path = one_hop(self.member, self.ours.number)
        self.transmit(packet(self.address[:2], (self.ours.number, self.ours.host), path, BFD, control))
        self.sent_at = now()

    def hear(self, control: bytes) -> None:
        _, flags, multiplier, _, theirs, ours, tx, rx = struct.unpack_from(">BBBBIIII", control)
        if flags & 0x30 if self.stock else ours not in (0, self.mine):
            return
        self.heard_at, self.your_rx = now(), rx / 1e6
        self.expires = now() + multiplier * max(self.rx, tx / 1e6)
        if not (self.stock and self.yours):
            self.yours = theirs
        before, said = self.state, flags >> 6
        moves = {(DOWN, DOWN): INIT, (DOWN, INIT): UP, (INIT, INIT): UP, (INIT, UP): UP, (UP, DOWN): DOWN}
        self.state = moves.get((before, said), before) if said else DOWN
        if self.stock and before == DOWN != self.state:
            self.rearm()
        elif not self.stock and before != self.state:
            self.due = now()
        if flags & 0x20:
            self.keepalive(flags=0x10)

    def work(self) -> None:
        while True:
            if select.select([self.socket], [], [], min(0.05, max(0, self.due - now())))[0]:
                data, source = self.socket.recvfrom(65536)
                arrival = None if self.deaf else read(data)
                if source[:2] != self.remote[:2]:
                    self.strangers.add(source[0])
                elif arrival and arrival.protocol == BFD:
                    self.hear(arrival.payload)
                elif arrival:
                    self.arrivals.append(arrival)
            if now() >= self.expires:
                self.state, self.yours, self.expires = DOWN, 0, float("inf")
            if now() >= self.due:
                self.keepalive()
                self.rearm()


class Report(NamedTuple):
    at: float
    asked_at: float
    states: dict[int, str]


class Asker:
    """Asks a router for its links' states as a replica does (docs/reference/protocol/underlay.md, "Router status")."""

    def __init__(self, member: Member, every: float = 0.25) -> None:
        self.member, self.every = member, every
        self.key = hmac.digest(member.secret("internal"), b"tessa router status", "sha256")
        self.socket = udp_socket(member.replica)
        self.asked: dict[bytes, float] = {}
        self.reports: list[Report] = []
        Later(self.ask)
        Later(self.listen)

    def ask(self) -> None:
        while True:
            nonce = os.urandom(8)
            self.asked[nonce] = now()
            body = b"\xa1\x00" + nonce
            self.socket.sendto(body + hmac.digest(self.key, body, "sha256")[:16], self.member.internal)
            time.sleep(self.every)

    def listen(self) -> None:
        while True:
            data = self.socket.recv(2048)
            if data[:2] == b"\xa1\x01":
                states = {id: ("unknown", "up", "down")[state] for id, state in struct.iter_unpack(">HB", data[18:-16])}
                self.reports.append(Report(now(), self.asked[data[2:10]], states))

    def vouched(self, interface: int, since: float) -> list[Report]:
        """The reports that call `interface` up in answer to a question put after `since`."""
        return [each for each in list(self.reports) if each.asked_at > since and each.states.get(interface) == "up"]
