"""The SCION path header and its hop authenticators."""

import base64
import hashlib
from dataclasses import dataclass
from pathlib import Path

from cryptography.hazmat.primitives.ciphers.algorithms import AES
from cryptography.hazmat.primitives.cmac import CMAC

from audit.scion.encoding import isd_as_text

_SCION_PATH, _UDP, _CONTROL_CLASS = 1, 17, 0xC0


def forwarding_key(member: Path) -> bytes:
    master = base64.b64decode((member / "keys" / "master0.key").read_text())
    return hashlib.pbkdf2_hmac("sha256", master, b"Derive OF Key", 1000, 16)


@dataclass
class Hop:
    """A hop field, with the info field of its segment."""

    info: bytes
    field: bytes
    first: bool
    last: bool
    peering: bool

    @property
    def along(self) -> bool:
        """Whether the packet travels as the beacon did."""
        return bool(self.info[0] & 1)

    @property
    def egress(self) -> int:
        return int.from_bytes(self.field[4:6] if self.along else self.field[2:4])

    @property
    def accumulator(self) -> int:
        return int.from_bytes(self.info[2:4])

    @property
    def step(self) -> int:
        """What passing this hop does to the accumulator."""
        return 0 if self.peering else int.from_bytes(self.field[6:8])

    def mac(self, key: bytes, accumulator: int) -> bytes:
        mac = CMAC(AES(key))
        mac.update(accumulator.to_bytes(4) + self.info[4:] + b"\0" + self.field[1:6] + b"\0\0")
        return mac.finalize()[:6]

    def authentic(self, key: bytes, accumulator: int) -> bool:
        return self.mac(key, accumulator) == self.field[6:]


def hops(path: bytes) -> list[Hop]:
    meta = int.from_bytes(path[:4])
    lengths = [length for shift in (12, 6, 0) if (length := meta >> shift & 63)]
    at, found = 4 + 8 * len(lengths), []
    if len(path) != at + 12 * sum(lengths):
        raise ValueError("the path's length does not fit its hops")
    for index, length in enumerate(lengths):
        info = path[4 + 8 * index : 12 + 8 * index]
        for position in range(length):
            first, last = position == 0, position == length - 1
            peering = bool(info[0] & 2) and (last if index == 0 else first)
            found.append(Hop(info, path[at : at + 12], first, last, peering))
            at += 12
    return found


@dataclass
class Packet:
    """A header with a SCION path, as it is between two networks."""

    source: str
    from_endpoint: bool
    passed: Hop
    """The hop field that the last router went by."""

    @staticmethod
    def decode(header: bytes) -> "Packet | None":
        """None for the empty and one-hop paths, which name no other network."""
        if header[8] != _SCION_PATH:
            return None
        path = header[36 + 4 * ((header[9] >> 4 & 3) + (header[9] & 3)) : 4 * header[5]]
        traffic_class = int.from_bytes(header[:2]) >> 4 & 0xFF
        return Packet(
            isd_as_text(int.from_bytes(header[20:28])),
            header[4] == _UDP and traffic_class != _CONTROL_CLASS,
            hops(path)[(path[0] & 63) - 1],
        )
