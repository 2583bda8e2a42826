"""A void stops a request whose client has only half closed.

A distant client has left its buffer full of replies. It writes a payment during an outage, and gives up with shutdown.
To the gateway that is a half-close, so only the void keeps it from paying. Control: the client is local.
"""

import socket
import time

from harness.applications import Application, judge_outcome
from harness.firewall import drop, heal
from harness.gateways import Gateway, start_network
from harness.timing import sleep_until_wall, wait_for
from harness.verdict import judge, need
from outcomes.distant import connect


def test_void_stops_a_request_behind_a_full_window() -> None:
    start_network()
    application, connection = Application(), socket.socket()
    alice, bob = Gateway("alice"), Gateway("bob", application)
    alice.pay(bob, "earlier")
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 10)
    connect(connection, alice)
    for n in range(60):
        connection.sendall(alice.request(bob, f"payment-{n}", timeout=30))
        time.sleep(0.02)
    time.sleep(2)
    drop(f"tcp sport {connection.getsockname()[1]}")
    began = time.time()
    connection.sendall(alice.request(bob, "given-up", timeout=1))
    sleep_until_wall(began + 2)
    connection.shutdown(socket.SHUT_RDWR)
    told = alice.void("given-up")
    sleep_until_wall(began + 5)
    need(not application.got("given-up"), "the payment passed the fault")
    heal()
    wait_for(lambda: application.got("given-up"), 12)
    judge(*judge_outcome(told, application, "given-up"))
