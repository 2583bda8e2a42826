"""SCION packets, made and read by hand."""

import socket
import struct
import time
from typing import NamedTuple

from cryptography.hazmat.primitives import cmac
from cryptography.hazmat.primitives.ciphers.algorithms import AES

from .routers import Member

UDP, SCMP, BFD = 17, 202, 203
SCION_PATH, ONE_HOP_PATH = 1, 2
TOO_BIG, INTERFACE_DOWN = 2, 5
# Its type, and its bytes.
Path = tuple[int, bytes]


def hop_field(key: bytes, seg_id: int, timestamp: int, ingress: int, egress: int) -> bytes:
    mac = cmac.CMAC(AES(key))
    mac.update(struct.pack(">2xHIxBHH2x", seg_id, timestamp, 63, ingress, egress))
    return struct.pack(">xBHH", 63, ingress, egress) + mac.finalize()[:6]


def segment(*members: Member, at: int = 0, age: float = 0) -> Path:
    """A path of one segment through `members`, as it is on reaching the one at index `at`."""
    seg_id, timestamp, hops = 7, int(time.time() - age), b""
    numbers = [0, *(member.number for member in members), 0]
    for index, member in enumerate(members):
        if index == at:
            info = struct.pack(">BxHI", 1, seg_id, timestamp)
        field = hop_field(member.hop_key, seg_id, timestamp, numbers[index], numbers[index + 2])
        hops += field
        seg_id ^= int.from_bytes(field[6:8], "big")
    return SCION_PATH, struct.pack(">I", at << 24 | len(members) << 12) + info + hops


def one_hop(member: Member, egress: int, age: float = 0) -> Path:
    timestamp = int(time.time() - age)
    info = struct.pack(">BxHI", 1, 0, timestamp)
    return ONE_HOP_PATH, info + hop_field(member.hop_key, 0, timestamp, 0, egress) + bytes(12)


def packet(source: tuple[int, str], destination: tuple[int, str], path: Path, protocol: int, payload: bytes) -> bytes:
    """`source` and `destination` are (member's number, IPv4 address)."""
    kind, fields = path
    rest = (
        struct.pack(">QQ", 7 << 48 | destination[0], 7 << 48 | source[0])
        + socket.inet_aton(destination[1])
        + socket.inet_aton(source[1])
        + fields
    )
    return struct.pack(">IBBHBB2x", 1, protocol, (12 + len(rest)) // 4, len(payload), kind, 0) + rest + payload


def datagram(source: tuple[int, str, int], destination: tuple[int, str, int], path: Path, data: bytes) -> bytes:
    """UDP over SCION. `source` and `destination` are (member's number, IPv4 address, port)."""
    header = struct.pack(">HHHH", source[2], destination[2], 8 + len(data), 0)
    return packet(source[:2], destination[:2], path, UDP, header + data)


class Arrival(NamedTuple):
    at: float
    protocol: int
    payload: bytes
    size: int


def read(data: bytes) -> Arrival | None:
    """What a datagram holds, or None if it is no SCION packet."""
    if len(data) >= 36 and data[0] >> 4 == 0:
        return Arrival(time.monotonic(), data[4], data[data[5] * 4 :], len(data))
    return None
