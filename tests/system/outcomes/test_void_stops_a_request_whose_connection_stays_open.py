"""A void stops a request that arrives late on an open connection.

A request with timeout=1 and no deadline is held up for 5 s, and its connection stays open, as a proxy may keep it. Its
client voids the key 2 s after the timeout, and hears "not sent". The gateway then gets the very bytes of a client that
has only just written. Control: the request has a deadline, and is not voided.
"""

import time

from harness.applications import Application
from harness.firewall import drop, heal
from harness.gateways import Gateway, read_reply, start_network
from harness.setting import CONTROL
from harness.timing import sleep_until_wall
from harness.verdict import judge


def test_void_stops_a_request_whose_connection_stays_open() -> None:
    start_network()
    application = Application()
    alice, bob = Gateway("alice"), Gateway("bob", application)
    alice.pay(bob, "earlier")
    connection, began = alice.connect(), time.time()
    drop(f"tcp sport {connection.getsockname()[1]}")
    connection.sendall(alice.request(bob, "late", timeout=1, deadline=began + 1 if CONTROL else None))
    sleep_until_wall(began + 3)
    told = [] if CONTROL else [alice.void("late")]
    sleep_until_wall(began + 5)
    heal()
    told.append(read_reply(connection, time.monotonic()).outcome)
    is_paid = application.has("late")
    judge(is_paid or set(told) != {"not_sent"}, f"the client was told {told}; the application has it: {is_paid}")
