"""An application rejects a large payment by its head, and dies amid its reply, whose end only the close would mark.

The kernel tells of a reset once. If the gateway's write meets it first, the read finds what looks like an orderly end.
Control: the payments are small, so no write is under way.
"""

import socket
import struct
from collections import Counter

from harness.applications import Application
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL
from harness.verdict import judge


class Dying(Application):
    def converse(self, connection):
        if connection.recv(4096):
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            connection.sendall(b"HTTP/1.0 422 X\r\nContent-Type: text/plain\r\n\r\nthe limit is 10")
        connection.close()


def check():
    alice, bob = Gateway("alice"), Gateway("bob", Dying())
    body, seen = bytes(100 if CONTROL else 6_000_000), Counter()
    for number in range(30):
        reply = alice.post(bob, f"payment-{number}", body, timeout=20)
        answer = reply.body.get("answer") or {}
        seen[reply.outcome, answer.get("missing"), answer.get("body")] += 1
    return any(text for _, _, text in seen), f"outcome, missing and body: {dict(seen)}"


def test_answer_that_a_reset_cuts_short_is_unreadable() -> None:
    start_network()
    judge(*check())
