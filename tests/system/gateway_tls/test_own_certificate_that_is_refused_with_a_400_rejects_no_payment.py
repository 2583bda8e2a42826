"""The application's server has revoked the gateway's certificate, and answers each request with a 4xx, as nginx does.

Whatever its page, no payment is rejected (DR-3c). It is `unknown`, with an alarm, and once the operator has said `not_sent`
a new try passes. A 421 needs no operator. Control: the server answers 429.
"""

import time
from uuid import uuid4

from harness.commands import tessa
from harness.gateways import MEMBERS, Gateway, start_network
from harness.setting import CONTROL
from harness.tls import Certificate, TlsApplication, saved
from harness.verdict import judge, judge_faults, need

PAGE = (
    b"<html>\r\n<head><title>400 The SSL certificate error</title></head>\r\n<body>\r\n"
    b"<center><h1>400 Bad Request</h1></center>\r\n<center>The SSL certificate error</center>\r\n"
    b"<hr><center>nginx</center>\r\n</body>\r\n</html>\r\n"
)


def refusing(status, page):
    def refuse(delivery):
        delivery.answer = page.replace(b"ID", uuid4().hex.encode())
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
    server.answer = own = lambda it: 422 if it.key == "malformed" else 204
    need(alice.post(bob, "malformed", timeout=20).outcome == "rejected", "the application's own 422 is a rejection")
    refusals = {
        "nginx": (400, PAGE),
        "other": (403, b'{"request": "ID"}'),
        "path": (404, b"Cannot POST /"),
        "bare": (400, b""),
        "proxy": (407, b""),
        "upgrade": (426, b""),
    }
    faults = []
    for key, refusal in refusals.items():
        # As with two servers at one address, only the payment meets the one that refuses.
        server.answer = lambda it, refuse=refusing(*refusal): refuse(it) if it.key else 405
        alice.post(bob, key, timeout=2)
        outcome, health = alice.outcome(key, 20 if CONTROL else 0), bob.health()[0]
        if outcome == "unknown":
            tessa(f"gateway settle --at 127.0.0.1:{bob.port} --from {MEMBERS['alice']} {key} not_sent")
        settled, server.answer = alice.outcome(key, 20), own
        seen = outcome, health, settled, alice.post(bob, key, deadline=time.time() + 20).outcome, bob.health()[0]
        right = *(("not_sent", 200) if CONTROL else ("unknown", 503)), "not_sent", "acknowledged", 200
        faults += [f"{key}: {seen}"] * (seen != right)
    judge_faults(faults, "none was rejected")


def test_misdirected_request_is_not_sent() -> None:
    alice, bob, server = start()
    server.answer = refusing(421, b"")
    alice.post(bob, "payment", timeout=2)
    outcome = alice.outcome("payment", 20)
    server.answer = lambda _: 204
    again = alice.post(bob, "payment", deadline=time.time() + 20).outcome
    judge((outcome, again) != ("not_sent", "acknowledged"), f"it is {outcome}, and then {again}")
