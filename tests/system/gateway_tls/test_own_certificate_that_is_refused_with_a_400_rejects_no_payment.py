"""The application's server has revoked the gateway's certificate, and answers each request with 400, as nginx does.

A payment must be `not_sent`, so that it can be tried again. Control: the server answers 429.
"""

from harness.gateways import Gateway, start_network
from harness.setting import CONTROL
from harness.tls import Certificate, TlsApplication, saved
from harness.verdict import judge, need

PAGE = (
    b"<html>\r\n<head><title>400 The SSL certificate error</title></head>\r\n<body>\r\n"
    b"<center><h1>400 Bad Request</h1></center>\r\n<center>The SSL certificate error</center>\r\n"
    b"<hr><center>nginx</center>\r\n</body>\r\n</html>\r\n"
)


def refuse(delivery):
    delivery.answer = PAGE
    return 429 if CONTROL else 400


def test_own_certificate_that_is_refused_with_a_400_rejects_no_payment() -> None:
    start_network()
    root, alice, bob = Certificate("root"), Gateway("alice"), Gateway("bob", start=False)
    server = TlsApplication(Certificate("books", root))
    bob.command += ["--deliver-to", f"https://127.0.0.1:{server.port}/", "--deliver-ca", saved(root.pem)]
    bob.command += ["--deliver-cert", Certificate("gateway", root).file]
    bob.start()
    alice.warm(bob)
    server.answer = lambda _: 400
    need(alice.post(bob, "malformed", timeout=20).outcome == "rejected", "the application's own 400 is a rejection")
    server.answer = refuse
    reply = alice.post(bob, "payment", timeout=2)
    need(reply.outcome in ("not_sent", "rejected"), f"the payment is {reply}")
    judge(reply.outcome == "rejected", f"the payment is {reply}")
