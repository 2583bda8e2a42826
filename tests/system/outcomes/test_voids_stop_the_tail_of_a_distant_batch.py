"""Voids stop the part of a batch that still waits in its client's kernel.

A distant client writes one slow payment and 3 MB of others at once. What waits in its kernel looks fresh. It voids them
2 s after their timeout. Control: the client is local.
"""

import socket
import time

from harness.applications import Application
from harness.commands import run
from harness.gateways import Gateway, start_network
from harness.timing import Later
from harness.verdict import judge, need
from outcomes.batch import replies_on, void_all
from outcomes.distant import connect

BATCH, BODY, SLOW, TIMEOUT, LATENESS = 150, b"x" * 20_000, 7, 1, 2


def book(delivery):
    time.sleep(SLOW if delivery.key == "slow" else 0)
    return 204


def test_voids_stop_the_tail_of_a_distant_batch() -> None:
    start_network()
    run("ip", "link", "set", "lo", "mtu", "1500")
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
    judge(*result)
