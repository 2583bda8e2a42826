"""A bank's own certificate authorities, and a client and an application that speak TLS."""

import http.client
import json
import socket
import ssl
from collections.abc import Sequence
from contextlib import closing
from datetime import UTC, datetime, timedelta
from ipaddress import ip_address
from pathlib import Path
from uuid import uuid4

from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

from harness.applications import Application
from harness.gateways import Gateway
from harness.setting import WORK
from harness.timing import wait_for


class Certificate:
    """With no issuer it is a root. `file` has its chain and its key."""

    def __init__(
        self,
        name: str,
        issuer: "Certificate | None" = None,
        *,
        is_ca: bool = False,
        seconds: int = 86400,
        lists: Sequence[str] = (),
        dns_name: str = "unnamed.example",
    ) -> None:
        self.key, now = ec.generate_private_key(ec.SECP256R1()), datetime.now(UTC)
        self.name = x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, name)])
        signer, is_ca = issuer or self, is_ca or not issuer
        self.serial, public = x509.random_serial_number(), self.key.public_key()
        life = now - timedelta(hours=1), now + timedelta(seconds=seconds)
        draft = x509.CertificateBuilder(signer.name, self.name, public, self.serial, *life)
        draft = draft.add_extension(x509.BasicConstraints(is_ca, None), True)
        draft = draft.add_extension(x509.SubjectKeyIdentifier.from_public_key(public), False)
        draft = draft.add_extension(signer.key_id(), False)
        if not is_ca:
            names = [x509.IPAddress(ip_address("127.0.0.1")), x509.DNSName(dns_name)]
            draft = draft.add_extension(x509.SubjectAlternativeName(names), False)
        if lists:
            points = [x509.DistributionPoint([x509.UniformResourceIdentifier(it)], None, None, None) for it in lists]
            draft = draft.add_extension(x509.CRLDistributionPoints(points), False)
        self.pem = draft.sign(signer.key, hashes.SHA256()).public_bytes(Encoding.PEM)
        self.chain: bytes = self.pem + issuer.chain if issuer else b""
        self.file = saved(self.chain + self.key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption()))

    def key_id(self) -> x509.AuthorityKeyIdentifier:
        return x509.AuthorityKeyIdentifier.from_issuer_public_key(self.key.public_key())

    def revoke(self, *certificates: "Certificate", published_at: str | None = None) -> bytes:
        """Its revocation list."""
        now = datetime.now(UTC) - timedelta(minutes=1)
        draft = x509.CertificateRevocationListBuilder(self.name, now, now + timedelta(days=1))
        draft = draft.add_extension(x509.CRLNumber(2), False).add_extension(self.key_id(), False)
        if published_at:
            names = [x509.UniformResourceIdentifier(published_at)]
            point = x509.IssuingDistributionPoint(names, None, False, False, None, False, False)
            draft = draft.add_extension(point, True)
        for it in certificates:
            draft = draft.add_revoked_certificate(x509.RevokedCertificateBuilder(it.serial, now).build())
        return draft.sign(self.key, hashes.SHA256()).public_bytes(Encoding.PEM)


def saved(pem: bytes) -> Path:
    (file := WORK / f"{uuid4().hex}.pem").write_bytes(pem)
    return file


class Door:
    """A gateway that asks its clients for certificates, and the receiver that they pay."""

    def __init__(self, authorities: bytes) -> None:
        self.root, self.authorities, self.books = Certificate("servers"), saved(authorities), Application()
        self.bob, self.alice = Gateway("bob", self.books), Gateway("alice", start=False)
        own = Certificate("gateway", self.root)
        self.alice.command += ["--tls-cert", str(own.file), "--tls-client-ca", str(self.authorities)]
        self.alice.start()

    def reload(self, authorities: bytes) -> str:
        """Returns the gateway's log line on it."""

        def lines() -> list[str]:
            return [it for it in Path(str(self.alice.log)).read_text().splitlines() if "TLS files" in it]

        before = len(lines())
        self.authorities.write_bytes(authorities)
        self.alice.reload()
        wait_for(lambda: len(lines()) > before, 10)
        return lines()[before]

    def context(self, client: Certificate) -> ssl.SSLContext:
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.load_verify_locations(cadata=self.root.pem.decode())
        context.load_cert_chain(client.file)
        return context

    def can_pay(self, client: Certificate) -> bool:
        """Whether a payment on a new connection reaches the application."""
        key = uuid4().hex
        connection = http.client.HTTPSConnection("127.0.0.1", self.alice.port, timeout=30, context=self.context(client))
        with closing(connection):
            try:
                connection.request("GET", "/v1/log")
                headers = {"Idempotency-Key": key, "Tessa-Log": json.load(connection.getresponse()).get("log", "")}
                connection.request("POST", self.alice.target(self.bob, 20), b"pay 100", headers)
                connection.getresponse().read()
            except (OSError, http.client.HTTPException):
                pass
        return self.books.has(key)


class TlsApplication(Application):
    """It closes each connection after one reply."""

    def __init__(self, certificate: Certificate) -> None:
        self.context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        self.resumed: list[bool | None] = []
        self.context.load_cert_chain(certificate.file)
        super().__init__()

    def converse(self, connection: socket.socket) -> None:
        with self.context.wrap_socket(connection, server_side=True) as secured:
            self.resumed.append(secured.session_reused)
            super().converse(secured)

    def reply(self, connection: socket.socket, status: int, body: bytes = b"") -> None:
        connection.sendall(
            f"HTTP/1.1 {status} X\r\nConnection: close\r\nContent-Length: {len(body)}\r\n\r\n".encode() + body
        )
