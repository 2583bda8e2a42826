"""The application's authority gets a new key under its old name, so it begins to refuse the gateway's certificate.

If that certificate has no authority key identifier, OpenSSL's alert is `decrypt_error`. The gateway does not count
that as a refusal, so the payments of that moment wait for the operator. Control: the authority has a new name too.
"""

import ssl
from concurrent.futures import ThreadPoolExecutor

from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.serialization import Encoding

from harness.gateways import Gateway, logged, start_network
from harness.setting import CONTROL, WORK
from harness.timing import tally
from harness.tls import Certificate, TlsApplication, saved
from harness.verdict import judge


def without_extensions(certificate, issuer):
    old = x509.load_pem_x509_certificate(certificate.pem)
    rest = old.serial_number, old.not_valid_before_utc, old.not_valid_after_utc, [old.extensions[0]]
    new = x509.CertificateBuilder(old.issuer, old.subject, old.public_key(), *rest).sign(issuer.key, hashes.SHA256())
    return saved(certificate.file.read_bytes().replace(certificate.pem, new.public_bytes(Encoding.PEM)))


def check():
    def trust(authority):
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(own.file)
        context.load_verify_locations(cadata=authority.pem.decode())
        context.verify_mode, context.num_tickets, books.context = ssl.CERT_REQUIRED, 0, context

    root = Certificate("root")
    books, shown = TlsApplication(own := Certificate("books", root)), Certificate("gateway", root)
    alice, bob = Gateway("alice"), Gateway("bob", state=WORK / "log", start=False)
    bob.command += ["--deliver-to", f"https://127.0.0.1:{books.port}/", "--deliver-ca", saved(root.pem)]
    bob.command += ["--deliver-cert", without_extensions(shown, root)]
    trust(root)
    bob.start()
    alice.warm(bob)
    trust(Certificate("another" if CONTROL else "root"))
    with ThreadPoolExecutor(8) as pool:
        outcomes = list(pool.map(lambda it: alice.post(bob, f"key-{it}", timeout=2).outcome, range(8)))
    reasons = {it["reason"] for it in logged(WORK / "log") if it["outcome"] == "unknown"}
    return set(outcomes) != {"not_sent"}, f"{tally(outcomes)} {reasons or ''}; /health: {bob.health()[1]}"


def test_any_alert_of_a_handshake_is_not_sent() -> None:
    start_network()
    judge(*check())
