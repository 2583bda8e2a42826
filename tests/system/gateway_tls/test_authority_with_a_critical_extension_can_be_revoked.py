"""A root revokes an issuing authority that is in the same file, and that has a critical `inhibitAnyPolicy`.

RFC 5280 demands that this extension be critical. The library takes such a certificate as an anchor, but does not parse
it as an end's, which is how the gateway looks for its serial number. The error counts as "not revoked".
Refusing such an authority from the start would hold too. Control: it has no such extension.
"""

from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.serialization import Encoding

from harness.gateways import start_network
from harness.setting import CONTROL
from harness.tls import Certificate, Door
from harness.verdict import Unsure, judge


def add_extension(certificate, issuer, extension):
    old = x509.load_pem_x509_certificate(certificate.pem)
    rest = old.serial_number, old.not_valid_before_utc, old.not_valid_after_utc, list(old.extensions)
    draft = x509.CertificateBuilder(old.issuer, old.subject, old.public_key(), *rest)
    pem = draft.add_extension(extension, True).sign(issuer.key, hashes.SHA256()).public_bytes(Encoding.PEM)
    certificate.pem = certificate.chain = pem


def check():
    root = Certificate("root")
    issuing = Certificate("issuing", root, is_ca=True)
    if not CONTROL:
        add_extension(issuing, root, x509.InhibitAnyPolicy(0))
    client, door = Certificate("client", issuing), Door(root.pem)
    door.reload(root.pem + issuing.pem)
    if not door.can_pay(client):
        if CONTROL:
            raise Unsure("the client cannot pay")
        return False, "such an authority's clients never pay"
    said = door.reload(root.pem + issuing.pem + root.revoke(issuing))
    pays = door.can_pay(client)
    return pays, f"after the revocation its client {'pays' if pays else 'is refused'}; the gateway said {said}"


def test_authority_with_a_critical_extension_can_be_revoked() -> None:
    start_network()
    judge(*check())
