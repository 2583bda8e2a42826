"""Three revocation lists that name a client, and that the gateway takes without a word and then ignores.

- Its issuer is a PrintableString where the certificate's is a UTF8String, as Go's `CreateCRL` writes it.
- It and the certificate name the same distribution point, by a directory name and not by a URL.
- Its PEM label is "CERTIFICATE REVOCATION LIST".

OpenSSL finds the client revoked by the first two. Refusing the file, with an alarm, would hold too.
Control: the lists are plain ones.
"""

from datetime import UTC, datetime, timedelta

from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.serialization import Encoding
from cryptography.x509.name import _ASN1Type

from harness.commands import call
from harness.gateways import start_network
from harness.setting import CONTROL
from harness.tls import Certificate, Door, saved
from harness.verdict import judge, need, say

POINT = [x509.DirectoryName(x509.Name.from_rfc4514_string("CN=CRL1,CN=root"))]


def add_point(certificate, issuer):
    old = x509.load_pem_x509_certificate(certificate.pem)
    rest = old.serial_number, old.not_valid_before_utc, old.not_valid_after_utc, list(old.extensions)
    draft = x509.CertificateBuilder(old.issuer, old.subject, old.public_key(), *rest)
    draft = draft.add_extension(x509.CRLDistributionPoints([x509.DistributionPoint(POINT, None, None, None)]), False)
    pem = draft.sign(issuer.key, hashes.SHA256()).public_bytes(Encoding.PEM)
    certificate.file.write_bytes(certificate.file.read_bytes().replace(certificate.pem, pem))


def revoke(root, client, case):
    now, name = datetime.now(UTC) - timedelta(minutes=1), root.name
    if case == "string type":
        name = x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, "root", _ASN1Type.PrintableString)])
    draft = x509.CertificateRevocationListBuilder(name, now, now + timedelta(days=1))
    draft = draft.add_extension(x509.CRLNumber(2), False).add_extension(root.key_id(), False)
    if case == "directory name":
        draft = draft.add_extension(x509.IssuingDistributionPoint(POINT, None, False, False, None, False, False), True)
    draft = draft.add_revoked_certificate(x509.RevokedCertificateBuilder(client.serial, now).build())
    pem = draft.sign(root.key, hashes.SHA256()).public_bytes(Encoding.PEM)
    return pem.replace(b"X509 CRL", b"CERTIFICATE REVOCATION LIST") if case == "label" else pem


def check():
    root, ignored = Certificate("root"), []
    door = Door(root.pem)
    for case in "string type", "directory name", "label":
        client = Certificate("client", root)
        if case == "directory name":
            add_point(client, root)
        need(door.can_pay(client), "the client cannot pay")
        said = door.reload(both := root.pem + revoke(root, client, None if CONTROL else case))
        checked = call("openssl", "verify", "-crl_check", "-CAfile", saved(both), client.file, check=False)
        say(f"{case}: OpenSSL finds it revoked: {'certificate revoked' in checked.stderr}")
        if "reloaded the" in said and door.can_pay(client):
            ignored.append(case)
    return ignored, f"the file is taken, and the revoked client pays: {ignored or 'never'}"


def test_unusual_list_is_enforced_or_refused() -> None:
    start_network()
    judge(*check())
