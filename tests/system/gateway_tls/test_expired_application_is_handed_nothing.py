"""An application's certificate expires. The gateway's new connections resume earlier sessions, and check nothing.

Payments flow and /health says ok, until a reload or a restart of either end stops them all. Clients get a minute's grace, so this waits longer.
Control: the application gives no session tickets.
"""

import time

import pytest

from harness.gateways import Gateway, start_network
from harness.setting import CONTROL
from harness.tls import Certificate, TlsApplication, saved
from harness.verdict import judge


def check():
    root, alice = Certificate("root"), Gateway("alice")
    books, expiry = TlsApplication(Certificate("books", root, seconds=6)), time.time() + 6
    if CONTROL:
        books.context.num_tickets = 0
    bob = Gateway("bob", start=False)
    bob.command += ["--deliver-to", f"https://127.0.0.1:{books.port}/", "--deliver-ca", str(saved(root.pem))]
    bob.start()
    alice.warm(bob)
    time.sleep(expiry + 63 - time.time())
    outcomes = [alice.post(bob, f"late-{it}", timeout=1.5).outcome for it in range(4)]
    words = f"63 s after the expiry: {outcomes}; resumed: {books.resumed}; /health says {bob.health()[0]}"
    return "acknowledged" in outcomes, words


@pytest.mark.long
def test_expired_application_is_handed_nothing() -> None:
    start_network()
    judge(*check())
