"""The application books a payment and answers 200, with a folded header or with 110 headers.

RFC 9112, section 5.2, has a client unfold the first, and sets no limit on the second. With its defaults hyper takes
neither, so the payments are `unknown` until an operator comes. Control: the heads are plain.
"""

from harness.applications import Application
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL
from harness.verdict import judge

HEADS = {"folded": "X-Note: one\r\n two\r\n", "many": "".join(f"X-{it}: 1\r\n" for it in range(110))}


class Unusual(Application):
    def serve(self, connection, stream, delivery):
        if self.read_body(stream, delivery):
            head = "" if CONTROL else HEADS.get(delivery.key, "")
            connection.sendall(f"HTTP/1.1 200 OK\r\n{head}Content-Length: 0\r\n\r\n".encode())


def check():
    alice, bob = Gateway("alice"), Gateway("bob", Unusual())
    alice.warm(bob)
    outcomes = {key: alice.post(bob, key, timeout=2).outcome for key in HEADS}
    return set(outcomes.values()) != {"acknowledged"}, str(outcomes)


def test_reply_with_an_unusual_head_is_understood() -> None:
    start_network()
    judge(*check())
