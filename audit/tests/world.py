"""A small network for the tests, with real keys, certificates, segments and headers.

LEAF hangs off CORE by two links, and its policy forbids FAR, the core of another domain.
"""

import unittest
from collections.abc import Callable
from datetime import UTC, datetime

from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding

from audit.record import Entry, Fault, Lookup, Record, Segment, Trust
from audit.rules.case import Case, Findings
from audit.scion.encoding import encode, isd_as_number
from audit.scion.header import Hop
from audit.scion.segment import ISD_AS_OID
from audit.topology import Link, Topology

CORE, LEAF, FAR = "1-ff00:1:1", "1-ff00:1:2", "2-ff00:2:1"
REPLICA = f"{LEAF}/control-1"
TOPOLOGY = Topology(
    [CORE, FAR],
    [LEAF],
    [
        Link(f"{CORE}#1", f"{LEAF}#1", f"{CORE}/router-A", f"{LEAF}/router-A", "CHILD", 1),
        Link(f"{CORE}#2", f"{LEAF}#2", f"{CORE}/router-B", f"{LEAF}/router-B", "CHILD", 1),
        Link(f"{CORE}#3", f"{FAR}#1", f"{CORE}/router-A", f"{FAR}/router-A", "CORE", 9),
    ],
    {LEAF: ["2"]},
)
KEYS = {CORE: b"c" * 16, LEAF: b"l" * 16, FAR: b"f" * 16}
Rule = Callable[[Case], Findings]


class RuleTest(unittest.TestCase):
    def holds(self, rule: Rule, *entries: Entry) -> None:
        self.assertEqual(rule(case(*entries)).breaks, [])

    def breaks(self, rule: Rule, why: str, *entries: Entry) -> None:
        self.assertIn(why, "".join(found.text for found in rule(case(*entries)).breaks))


def case(*entries: Entry) -> Case:
    return Case(TOPOLOGY, Record(entries), KEYS)


def fault(do: str, target: str, **options: float | str | bool) -> Fault:
    """From 100 s to 120 s, on a link end or a node."""
    ends, nodes = ([target], []) if "#" in target else ([], [target])
    return Fault(do, 100, 100, 120, ends, nodes, options)


def lookup(at: float, *segments: str, outcome: str = "answered") -> Lookup:
    return Lookup(REPLICA, "up", at, at, at + 0.1, outcome, list(segments))


class Signer:
    """CORE's key under a root of its own."""

    def __init__(self) -> None:
        root, ca, self._key = (ec.generate_private_key(ec.SECP256R1()) for _ in range(3))
        self._id = x509.SubjectKeyIdentifier.from_public_key(self._key.public_key()).digest
        trc = _certificate(root, root)
        for index in (10, 0, 0, 1, 2, 0, 1, 0):
            trc = b"\x05\x00" * index + b"\x30\x82" + len(trc).to_bytes(2) + trc
        self.trc = Trust("trc", trc.hex())
        self.chain = Trust("chain", (_certificate(self._key, ca) + _certificate(ca, root)).hex())

    def segment(self, name: str, egress: int = 1) -> Segment:
        """Leaves CORE by `egress`, and expires at 337.5 s."""
        info, network = encode(0, 7), isd_as_number(CORE)
        body = encode(network, isd_as_number(LEAF), encode(encode(0, egress, 0, b"macmac")))
        signed = encode(encode(1, encode(network, self._id)), body)
        signature = self._key.sign(signed + info, ec.ECDSA(hashes.SHA256()))
        return Segment(name, encode(info, encode(encode(signed, signature))).hex())


def path(egress: int, key: bytes, passed: bool) -> bytes:
    """A path down to LEAF, whose first hop is made with `key` and may be `passed`."""
    info, fields, accumulators = b"\x01\0\0\0\0\0\0\0", b"", [0]
    for hop_key, interfaces in ((key, egress), (KEYS[LEAF], egress << 16)):
        field = b"\0\x3f" + interfaces.to_bytes(4)
        mac = Hop(info, field, False, False, False).mac(hop_key, accumulators[-1])
        fields += field + mac
        accumulators.append(accumulators[-1] ^ int.from_bytes(mac[:2]))
    meta = (passed << 24 | 2 << 12).to_bytes(4)
    return meta + info[:2] + accumulators[passed].to_bytes(2) + info[4:] + fields


def header(source: str, raw_path: bytes) -> str:
    common = bytes([0, 0, 0, 1, 17, (36 + len(raw_path)) // 4, 0, 0, 1, 0, 0, 0])
    return (common + bytes(8) + isd_as_number(source).to_bytes(8) + bytes(8) + raw_path).hex()


def _certificate(subject: ec.EllipticCurvePrivateKey, issuer: ec.EllipticCurvePrivateKey) -> bytes:
    name = x509.Name([x509.NameAttribute(ISD_AS_OID, CORE)])
    start, end = datetime(2020, 1, 1, tzinfo=UTC), datetime(2040, 1, 1, tzinfo=UTC)
    builder = x509.CertificateBuilder(name, name, subject.public_key(), 1, start, end)
    key_id = x509.SubjectKeyIdentifier.from_public_key(subject.public_key())
    certificate = builder.add_extension(key_id, critical=False).sign(issuer, hashes.SHA256())
    return certificate.public_bytes(Encoding.DER)
