"""The chain in `--deliver-cert` ends with a cross-certificate from a former root, and that has expired.

The application trusts the present root, so it has no use for that one, and accepts the chain.
Control: the cross-certificate is still valid.
"""

import http.client
import ssl
from datetime import UTC, datetime, timedelta

from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.serialization import Encoding

from harness.gateways import Gateway, start_network
from harness.setting import CONTROL
from harness.tls import Certificate, TlsApplication, saved
from harness.verdict import judge, need


def cross_certificate(root, former):
    now = datetime.now(UTC)
    life = now - timedelta(days=2), now + timedelta(days=1 if CONTROL else -1)
    draft = x509.CertificateBuilder(former.name, root.name, root.key.public_key(), 2, *life)
    draft = draft.add_extension(x509.BasicConstraints(True, None), True)
    return draft.sign(former.key, hashes.SHA256()).public_bytes(Encoding.PEM)


def check():
    root, alice, bob = Certificate("root"), Gateway("alice"), Gateway("bob", start=False)
    books, authorities = TlsApplication(Certificate("books", root)), saved(root.pem)
    books.context.load_verify_locations(authorities)
    books.context.verify_mode = ssl.CERT_REQUIRED
    shown = saved(Certificate("gateway", root).file.read_bytes() + cross_certificate(root, Certificate("former")))

    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.load_verify_locations(authorities)
    context.load_cert_chain(shown)
    direct = http.client.HTTPSConnection("127.0.0.1", books.port, timeout=30, context=context)
    direct.request("POST", "/", b"pay 100")
    need(direct.getresponse().status == 204, "the application refuses the chain")

    bob.command += ["--deliver-to", f"https://127.0.0.1:{books.port}/"]
    bob.command += ["--deliver-ca", authorities, "--deliver-cert", shown]
    bob.start()
    reply = alice.post(bob, "payment", timeout=10)
    return reply.outcome != "acknowledged", f"the payment: {reply}; /health: {bob.health()}"


def test_spare_expired_certificate_stops_no_payment() -> None:
    start_network()
    judge(*check())
