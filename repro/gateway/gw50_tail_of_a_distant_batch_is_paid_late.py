"""A distant client writes one slow payment and 3 MB of others at once. What waits in its kernel looks fresh.

It voids them 2 s after their timeout. Control: the client is local.
"""

import socket
import time

from batch import replies_on, void_all
from distant import connect
from harness import Application, Gateway, Later, main, need, sh

BATCH, BODY, SLOW, TIMEOUT, LATENESS = 150, b"x" * 20_000, 7, 1, 2


def book(delivery):
    time.sleep(SLOW if delivery.key == "slow" else 0)
    return 204


def check():
    sh("ip", "link", "set", "lo", "mtu", "1500")
    application = Application(book)
    alice, bob = Gateway("alice"), Gateway("bob", application)
    alice.pay(bob, "earlier")
    connection, keys = socket.socket(), [f"payment-{n}" for n in range(BATCH)]
    connect(connection, alice)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"cubic")
    connection.sendall(alice.request(bob, "slow", timeout=20))
    Later(connection.sendall, b"".join(alice.request(bob, key, BODY, TIMEOUT) for key in keys))
    replies = replies_on(connection, 1 + BATCH)
    time.sleep(TIMEOUT + LATENESS)
    result = void_all(alice, application, keys, replies)
    need(replies.result()[0] == "acknowledged", "the slow payment failed")
    return result


main(check)
