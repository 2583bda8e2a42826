"""Path segments, and their signatures down to a TRC's roots."""

from dataclasses import dataclass

from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec

from audit.scion.encoding import Fields, der_items, isd_as_text
from audit.topology import domain_of

EXPIRY_UNIT_S = 337.5
ISD_AS_OID = x509.ObjectIdentifier("1.3.6.1.4.1.55324.1.2.1")

Signer = tuple[str, bytes]
"""A network, and the id of its key."""


@dataclass
class Entry:
    network: str
    signer: Signer
    signature: bytes
    body: bytes


@dataclass
class PathSegment:
    info: bytes
    entries: list[Entry]
    exits: list[str]
    expiry: float

    @staticmethod
    def decode(data: bytes) -> "PathSegment":
        fields = Fields(data)
        timestamp = fields.child(1).number(1)
        segment = PathSegment(fields.blob(1), [], [], float("inf"))
        for encoded in fields.blobs(2):
            message = Fields(encoded).child(1)
            key_id, body = message.child(1).child(1).child(2), message.child(1).child(2)
            network, hop = isd_as_text(body.number(1)), body.child(3).child(1)
            signer = (isd_as_text(key_id.number(1)), key_id.blob(2))
            segment.entries.append(Entry(network, signer, message.blob(2), message.blob(1)))
            if hop.number(2):
                segment.exits.append(f"{network}#{hop.number(2)}")
            segment.expiry = min(segment.expiry, timestamp + (hop.number(3) + 1) * EXPIRY_UNIT_S)
        if not segment.entries:
            raise ValueError("a segment without entries")
        return segment


class Verifier:
    """Knows the keys whose chains lead to a certificate in a TRC of their own domain."""

    def __init__(self, trcs: list[bytes], chains: list[bytes]) -> None:
        roots = [root for trc in trcs for root in _certificates(trc)]
        self._keys: dict[Signer, ec.EllipticCurvePublicKey] = {}
        for chain in chains:
            member, ca = (x509.load_der_x509_certificate(der) for der, _ in der_items(chain))
            key = member.public_key()
            vouched = _issued(member, ca) and any(_issued(ca, root) for root in roots)
            if vouched and isinstance(key, ec.EllipticCurvePublicKey):
                key_id = member.extensions.get_extension_for_class(x509.SubjectKeyIdentifier)
                self._keys[_network(member), key_id.value.digest] = key

    def flaw(self, segment: PathSegment) -> str | None:
        associated = segment.info
        for entry in segment.entries:
            key = self._keys.get(entry.signer)
            if key is None or entry.signer[0] != entry.network:
                return f"no TRC vouches for the signer of {entry.network}"
            try:
                key.verify(entry.signature, entry.body + associated, ec.ECDSA(hashes.SHA256()))
            except InvalidSignature:
                return f"the signature of {entry.network} is wrong"
            associated += entry.body + entry.signature
        return None


def _certificates(trc: bytes) -> list[x509.Certificate]:
    content = trc
    # ContentInfo, [0], SignedData, EncapsulatedContentInfo, [0], OCTET STRING, payload, list.
    for index in (0, 1, 0, 2, 1, 0, 0, 10):
        content = der_items(content)[index][1]
    return [x509.load_der_x509_certificate(der) for der, _ in der_items(content)]


def _network(certificate: x509.Certificate) -> str:
    names = certificate.subject.get_attributes_for_oid(ISD_AS_OID)
    return str(names[0].value) if names else ""


def _issued(certificate: x509.Certificate, issuer: x509.Certificate) -> bool:
    try:
        certificate.verify_directly_issued_by(issuer)
    except (ValueError, InvalidSignature):
        return False
    return domain_of(_network(certificate)) == domain_of(_network(issuer))
