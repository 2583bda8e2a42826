"""The gateway's certificate has expired, and the application's server refuses it as nginx does.

That server ends the handshake, and answers each request with 400 "The SSL certificate error". The gateway calls
each payment `rejected`, which is final, stored ones too, and /health says ok. A new certificate brings none back.
With TESSA_NGINX=PROGRAM, the real server is used. Control: the server refuses the same certificate with an alert.
"""

import os
import socket
import ssl
import time
from datetime import UTC, datetime

from cryptography import x509

from harness.applications import Application
from harness.gateways import Gateway, start_network
from harness.process import Process
from harness.setting import CONTROL, PORTS, WORK
from harness.timing import wait_for
from harness.tls import Certificate, TlsApplication, saved
from harness.verdict import judge, need

NO_CHECK_TIME = 0x200000
PAGE = b"<html>\r\n<head><title>400 The SSL certificate error</title></head>\r\n</html>\r\n"


class LikeNginx(TlsApplication):
    def __init__(self, own, authorities):
        super().__init__(own)
        self.context.load_verify_locations(authorities)
        self.context.verify_mode, self.context.num_tickets = ssl.CERT_REQUIRED, 0
        self.context.verify_flags |= 0 if CONTROL else NO_CHECK_TIME

    def serve(self, connection, stream, delivery):
        shown = x509.load_der_x509_certificate(connection.getpeercert(True))
        if shown.not_valid_after_utc > datetime.now(UTC):
            return super().serve(connection, stream, delivery)
        self.deliveries.remove(delivery)
        self.read_body(stream, delivery)
        head = "HTTP/1.1 400 Bad Request\r\nServer: nginx\r\nContent-Type: text/html\r\nConnection: close\r\n"
        connection.sendall(f"{head}Content-Length: {len(PAGE)}\r\n\r\n".encode() + PAGE)


def behind_nginx(books, own, authorities):
    port, kinds = next(PORTS), ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    (WORK / "nginx.conf").write_text(
        f"daemon off; master_process off; pid {WORK}/pid; events {{}} http {{ access_log off;"
        + "".join(f"{it}_temp_path {WORK}/{it};" for it in kinds)
        + f"server {{ listen 127.0.0.1:{port} ssl; ssl_certificate {own.file}; ssl_certificate_key {own.file};"
        f"ssl_client_certificate {authorities}; ssl_verify_client on; ssl_session_tickets off;"
        f"location / {{ proxy_pass http://127.0.0.1:{books.port}; }} }} }}"
    )
    Process().launch(os.environ["TESSA_NGINX"], "-e", WORK / "nginx.log", "-c", WORK / "nginx.conf")
    wait_for(lambda: socket.socket().connect_ex(("127.0.0.1", port)) == 0, 10, "nginx")
    return port


def check():
    root, alice, bob = Certificate("root"), Gateway("alice"), Gateway("bob", start=False)
    own, authorities = Certificate("books", root), saved(root.pem)
    if "TESSA_NGINX" in os.environ and not CONTROL:
        port = behind_nginx(Application(), own, authorities)
    else:
        port = LikeNginx(own, authorities).port
    shown, expiry = Certificate("gateway", root, seconds=8).file, time.time() + 8
    bob.command += ["--deliver-to", f"https://127.0.0.1:{port}/", "--deliver-ca", authorities, "--deliver-cert", shown]
    bob.start()
    alice.warm(bob)
    time.sleep(expiry + 2 - time.time())
    headers = {"Idempotency-Key": "stored", "Content-Length": "0"}
    stored = alice.ask("POST", alice.target(bob, deadline=time.time() + 86400, wait="0"), headers)
    need(stored.status == 202, f"it was not stored: {stored}")
    refused = alice.post(bob, "payment", timeout=2)
    health = bob.health()[0]
    shown.write_bytes(Certificate("gateway", root).file.read_bytes())
    bob.reload()
    time.sleep(1)
    alice.warm(bob)
    again, stored = alice.post(bob, "payment", deadline=time.time() + 10), alice.outcome("stored", 15)
    words = (
        f"while it is refused: {refused}, and /health is {health}; "
        f"with a new certificate, a new try is {again.outcome}, and the stored message is {stored}"
    )
    return (refused.outcome, health, again.outcome, stored) != ("not_sent", 503, *["acknowledged"] * 2), words


def test_own_expired_certificate_rejects_no_payment() -> None:
    start_network()
    judge(*check())
