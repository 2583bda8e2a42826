"""A distant client writes one slow payment and 3 MB of others at once. What waited in its kernel is taken for fresh.

Control: the client is local.
"""

import json
import socket
import time
from http.client import parse_headers

from distant import connect
from harness import Application, Gateway, main, need, sh

BATCH, BODY, SLOW, TIMEOUT, LATENESS = 150, b"x" * 20_000, 7, 1, 2


def book(delivery):
    time.sleep(SLOW if delivery.key == "slow" else 0)
    return 204


def check():
    sh("ip", "link", "set", "lo", "mtu", "1500")
    application = Application(book)
    alice, bob = Gateway("alice"), Gateway("bob", application)
    alice.pay(bob, "earlier")
    connection, written = socket.socket(), {}
    connect(connection, alice)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"cubic")
    connection.sendall(alice.request(bob, "slow", timeout=20))
    for key in (f"payment-{n}" for n in range(BATCH)):
        connection.sendall(alice.request(bob, key, BODY, TIMEOUT))
        written[key] = time.time()
    replies, outcomes = connection.makefile("rb"), []
    while len(outcomes) <= BATCH and replies.readline():
        outcomes.append(json.loads(replies.read(int(parse_headers(replies)["Content-Length"])))["outcome"])
    need(outcomes[0] == "acknowledged", "the slow payment failed")
    ages = [it.at - written[it.key] for it in application.deliveries if it.key in written]
    late = [age for age in ages if age > TIMEOUT + LATENESS]
    return bool(late), f"{len(late)} of {BATCH} were delivered late, up to {max(late, default=0):.1f} s after writing"


main(check)
