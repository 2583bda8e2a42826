"""A void stops a request that arrives after its client has closed.

The way from a client to its gateway drops one connection's packets for 5 s. The client gives up after 2 s, and closes.
It voids the key, hears "not sent", and may pay by other means. But its kernel goes on sending the request. Control: the
client ends its connection with a reset.
"""

import time

from harness.applications import Application, judge_outcome
from harness.firewall import drop, heal
from harness.gateways import Gateway, read_reply, start_network
from harness.setting import CONTROL
from harness.tcp import abort
from harness.timing import sleep_until_wall, wait_for
from harness.verdict import judge, need


def test_void_stops_a_request_whose_client_has_closed() -> None:
    start_network()
    application = Application()
    alice, bob = Gateway("alice"), Gateway("bob", application)
    connection = alice.connect()
    connection.sendall(alice.request(bob, "earlier"))
    need(read_reply(connection, time.monotonic()).status == 200, "the first payment failed")
    drop(f"tcp sport {connection.getsockname()[1]}")
    began = time.time()
    connection.sendall(alice.request(bob, "given-up", timeout=1))
    sleep_until_wall(began + 2)
    abort(connection) if CONTROL else connection.close()
    told = alice.void("given-up")
    sleep_until_wall(began + 5)
    need(not application.got("given-up"), "the payment passed the fault")
    heal()
    wait_for(lambda: application.got("given-up"), 12)
    judge(*judge_outcome(told, application, "given-up"))
