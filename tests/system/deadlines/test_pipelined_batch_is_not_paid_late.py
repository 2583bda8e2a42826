"""A pipelined batch is not paid after its deadline, and its voids are true.

A client on the gateway's machine writes 600 payments at once, and reads each reply as it comes. There is no fault. The
gateway takes one at a time, so the last waits far longer than its timeout. Every second one has a deadline, and must
not be paid late. The client voids them all 2 s after the timeout. Control: each has a deadline.
"""

import time

from harness.applications import Application
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL
from harness.timing import Later, sleep_until_wall
from harness.verdict import judge, need
from outcomes.batch import replies_on, void_all

BATCH, BODY, TIMEOUT, LATENESS = 600, b"x" * 2400, 5, 2


def book(delivery):
    time.sleep(0.03)
    return 204


def test_pipelined_batch_is_not_paid_late() -> None:
    start_network()
    application = Application(book)
    alice, bob = Gateway("alice"), Gateway("bob", application)
    alice.pay(bob, "earlier")
    connection, ends = alice.connect(), time.time() + TIMEOUT
    deadlines = {f"payment-{n}": ends if CONTROL or n % 2 else None for n in range(BATCH)}
    batch = b"".join(alice.request(bob, key, BODY, TIMEOUT, deadline=it) for key, it in deadlines.items())
    Later(connection.sendall, batch)
    replies = replies_on(connection, BATCH)
    sleep_until_wall(ends + LATENESS)
    is_fault, words = void_all(alice, application, list(deadlines), replies)
    need(is_fault or replies.result().count("acknowledged") > 10, f"too few were paid: {words}")
    late = sum(it.at > ends + LATENESS for it in application.deliveries if deadlines.get(it.key))
    judge(is_fault or late > 0, f"{words}; {late} were delivered more than 2 s after their deadline")
