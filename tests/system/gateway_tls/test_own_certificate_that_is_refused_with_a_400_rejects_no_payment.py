"""The application's server has revoked the gateway's certificate, and answers each request with a 4xx, as nginx does.

Whatever its page, a payment must be `not_sent`, and a new try must pass once the server is mended. The application's own
400, which it gives only to a payment, is a rejection. Control: the server answers 429.
"""

import time
from uuid import uuid4

import pytest

from harness.gateways import Gateway, start_network
from harness.setting import CONTROL
from harness.tls import Certificate, TlsApplication, saved
from harness.verdict import Fault, judge, judge_faults, need

PAGE = (
    b"<html>\r\n<head><title>400 The SSL certificate error</title></head>\r\n<body>\r\n"
    b"<center><h1>400 Bad Request</h1></center>\r\n<center>The SSL certificate error</center>\r\n"
    b"<hr><center>nginx</center>\r\n</body>\r\n</html>\r\n"
)


def refusing(status, page):
    def refuse(delivery):
        delivery.answer = page.replace(b"ID", uuid4().hex.encode()).replace(b"HOW", b"POST" if delivery.key else b"GET")
        return 429 if CONTROL else status

    return refuse


def start():
    start_network()
    root, alice, bob = Certificate("root"), Gateway("alice"), Gateway("bob", start=False)
    server = TlsApplication(Certificate("books", root))
    bob.command += ["--deliver-to", f"https://127.0.0.1:{server.port}/", "--deliver-ca", saved(root.pem)]
    bob.command += ["--deliver-cert", Certificate("gateway", root).file]
    bob.start()
    alice.warm(bob)
    return alice, bob, server


def test_own_certificate_that_is_refused_with_a_400_rejects_no_payment() -> None:
    alice, bob, server = start()
    server.answer = own = lambda it: {"malformed": 400, "malformed again": 400, None: 405}.get(it.key, 204)
    need(alice.post(bob, "malformed", timeout=20).outcome == "rejected", "the application's own 400 is a rejection")
    refusals = {
        "nginx": (400, PAGE),
        "other": (403, b'{"request": "ID"}'),
        "path": (404, b"Cannot HOW /"),
        "bare": (400, b""),
    }
    faults = []
    for key, refusal in refusals.items():
        server.answer = refusing(*refusal)
        alice.post(bob, key, timeout=2)
        outcome = alice.outcome(key, 20)
        server.answer = own
        again = alice.post(bob, key, deadline=time.time() + 20).outcome
        faults += [f"{key} is {outcome}, and then {again}"] * ((outcome, again) != ("not_sent", "acknowledged"))
    own_again = alice.post(bob, "malformed again", timeout=20).outcome
    faults += [f"its own 400 is {own_again} after that"] * (own_again != "rejected")
    judge_faults(faults, "none was rejected")


def test_nor_does_a_refusal_that_names_its_cause_whatever_a_get_gets() -> None:
    alice, bob, server = start()
    faults = []
    for status, page in (400, PAGE), (405, b""), (407, b""), (421, b""), (426, b""):
        refuse, key = refusing(status, page), str(status)
        server.answer = lambda it, refuse=refuse: refuse(it) if it.key else 200
        alice.post(bob, key, timeout=2)
        outcome = alice.outcome(key, 20)
        server.answer = lambda _: 204
        again = alice.post(bob, key, deadline=time.time() + 20).outcome
        faults += [f"{key} is {outcome}, and then {again}"] * ((outcome, again) != ("not_sent", "acknowledged"))
    judge_faults(faults, "none was rejected")


@pytest.mark.xfail(raises=Fault, reason="DR-3c: the GET may reach another server than the payment did")
def test_nor_does_one_of_two_servers_at_one_address() -> None:
    alice, bob, server = start()
    server.answer = lambda it: refusing(403, b"")(it) if it.key else 405
    alice.post(bob, "payment", timeout=5)
    outcome = alice.outcome("payment", 20)
    need(outcome in ("not_sent", "rejected"), f"the payment is {outcome}")
    judge(outcome == "rejected", f"the payment is {outcome}")
