"""The application's server has revoked the gateway's certificate, and answers each request with 400, as nginx does.

A payment must be `not_sent`, so that it can be tried again. Control: the server answers 429.
"""

import pytest

from harness.gateways import Gateway, start_network
from harness.setting import CONTROL
from harness.tls import Certificate, TlsApplication, saved
from harness.verdict import Fault, judge, need


@pytest.mark.xfail(raises=Fault, reason="DR-3c: the server's 400 passes for the application's rejection")
def test_own_certificate_that_is_refused_with_a_400_rejects_no_payment() -> None:
    start_network()
    root, alice, bob = Certificate("root"), Gateway("alice"), Gateway("bob", start=False)
    server = TlsApplication(Certificate("books", root))
    bob.command += ["--deliver-to", f"https://127.0.0.1:{server.port}/", "--deliver-ca", saved(root.pem)]
    bob.command += ["--deliver-cert", Certificate("gateway", root).file]
    bob.start()
    alice.warm(bob)
    server.answer = lambda _: 429 if CONTROL else 400
    reply = alice.post(bob, "payment", timeout=2)
    need(reply.outcome in ("not_sent", "rejected"), f"the payment is {reply}")
    judge(reply.outcome == "rejected", f"the payment is {reply}")
