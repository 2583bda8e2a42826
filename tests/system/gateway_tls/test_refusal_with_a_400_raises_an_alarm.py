"""The application's server refuses the gateway's certificate with nginx's page, and /health says so.

Control: the server takes the payment, and there is no alarm.
"""

from harness.gateways import Gateway, start_network
from harness.setting import CONTROL
from harness.tls import Certificate, TlsApplication, saved
from harness.verdict import judge, need


def answer(delivery):
    delivery.answer = b"<html>\r\n<head><title>400 The SSL certificate error</title></head>\r\n</html>\r\n"
    return 200 if CONTROL or delivery.key.startswith("warm") else 400


def test_refusal_with_a_400_raises_an_alarm() -> None:
    start_network()
    root, alice, bob = Certificate("root"), Gateway("alice"), Gateway("bob", start=False)
    server = TlsApplication(Certificate("books", root))
    server.answer = answer
    bob.command += ["--deliver-to", f"https://127.0.0.1:{server.port}/", "--deliver-ca", saved(root.pem)]
    bob.command += ["--deliver-cert", Certificate("gateway", root).file]
    bob.start()
    alice.warm(bob)
    reply, (status, text) = alice.post(bob, "payment", timeout=5), bob.health()
    alice.warm(bob)
    need("400" not in bob.health()[1], "the alarm should end with the next payment")
    judge((reply.status == 200) != (status == 200), f"the payment is {reply}, and /health says {text}")
