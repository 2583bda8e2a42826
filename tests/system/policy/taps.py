"""Taps that decode what crosses a link, and the network of PAY-9.

All that is read is in the clear: the bundle, the SCION header, and the first 13 bytes of a session's packet.
"""

import asyncio
import socket
import struct
import time
from collections import Counter
from contextlib import suppress
from threading import Thread
from typing import NamedTuple

from harness import timing
from harness.bank import read_message
from harness.domains import Network
from harness.gateways import MEMBERS, Gateway
from harness.setting import WORK

CARRIERS = [f"1-ff00:0:{n}" for n in range(1, 5)]
KINDS = {1: "hello", 2: "data", 3: "renewal", 4: "inquiry", 9: "welcome", 10: "receipt", 11: "refusal", 12: "renewal"}
NAMES = {0x10: "alice", 0x20: "bob"}
# Only gateways have this address.
GATEWAYS = socket.inet_aton("127.0.0.1") * 2
SO_RCVBUFFORCE = 33


class Packet(NamedTuple):
    at: float
    sender: str
    kind: str
    session: str
    size: int


class Tap:
    """`packets` gets each packet between two gateways that arrives over the link, in either direction."""

    def __init__(self, link):
        """`link` is a number of `rig.domains`, or a link of lab.json."""
        self.packets = []
        is_lab = isinstance(link, dict)
        for end in [link["a_addr"], link["b_addr"]] if is_lab else [f"127.1.{link}.{n}:50000" for n in (1, 2)]:
            ip, port = end.split(":")
            tap = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_UDP)
            with suppress(OSError):
                tap.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 1 << 25)
            tap.bind((ip, 0))
            Thread(target=self._read, args=[tap, is_lab and int(port)], daemon=True).start()

    def _read(self, tap, port):
        while True:
            data, hosts = tap.recv(1 << 16), 28
            if port and int.from_bytes(data[22:24], "big") != port:
                continue
            # The two hosts stand 28 bytes into a SCION header. One that a datagram's end cuts is "undecoded".
            while (hosts := data.find(GATEWAYS, hosts + 8)) >= 0:
                packet = data[hosts - 28 :]
                length, udp = struct.unpack_from(">H", packet, 6)[0], packet[packet[5] * 4 :]
                is_whole = packet[4] == 17 and len(udp) >= 21 and struct.unpack_from(">H", udp, 4)[0] == length
                kind = KINDS.get(udp[8] & 15, "other") if is_whole else "undecoded"
                session = udp[9:17].hex()[:6] if is_whole else ""
                self.packets.append(Packet(time.monotonic(), NAMES.get(packet[27], "?"), kind, session, length - 8))

    def since(self, moment):
        return [it for it in self.packets if it.at >= moment]


def with_bodies(packets, sender):
    """The data packets that are long enough to hold a part of a payment or of an answer."""
    return [it for it in packets if (it.sender, it.kind) == (sender, "data") and it.size > 500]


def describe(packets):
    counts = Counter(f"{it.sender}'s {'long ' * (it.size > 500 and it.kind != 'undecoded')}{it.kind}" for it in packets)
    return ", ".join(f"{count} x {what}" for what, count in counts.most_common()) or "nothing"


def four_carriers():
    """PAY-9's network. Returns each carrier's link to Alice, and the members by name."""
    net, links = Network(), {}
    cores = [net.add(f"core{n}", it, core=True) for n, it in enumerate(CARRIERS)]
    alice, bob = (net.add(name, MEMBERS[name]) for name in ("alice", "bob"))
    for n, core in enumerate(cores):
        below = bob if n < 2 else net.add(f"via{n}", f"1-ff00:0:5{n}")
        links[core.isd_as] = net.link(core, "child", alice)
        net.link(core, "child", below)
        if below is not bob:
            net.link(below, "child", bob)
        if n:
            net.link(cores[0], "core", core)
    net.found(*cores)
    net.start()
    timing.wait("paths through every carrier", lambda: alice.reaches(bob, cores) and bob.reaches(alice, cores), 60)
    return links, {it.name: it for it in net.members}


def answering(size, booked=None):
    """An application that answers each payment with so many bytes. It counts the keys in `booked`."""

    async def converse(reader, writer):
        with suppress(OSError, EOFError, asyncio.CancelledError):
            while True:
                _, headers, _ = await read_message(reader)
                if booked is not None and "idempotency-key" in headers:
                    booked[headers["idempotency-key"]] += 1
                writer.write(f"HTTP/1.1 200 X\r\nContent-Length: {size}\r\n\r\n{'a' * size}".encode())

    return converse


def gateway(name, forbidden, application=None):
    (policy := WORK / f"{name}.yaml").write_text(f"acl: ['- {forbidden}', '+']")
    return Gateway(name, application, policy=policy)
