"""Payments must leave a failed link within 1 s, also if it is on every path that the receiver's policy allows.

Bob forbids core2 and has answered. Alice's link to core1 then drops large packets, and so does Bob's. Alice forbids nothing.
Control: Bob forbids nothing either.
"""

import time

from harness.applications import Application
from harness.firewall import drop
from harness.gateways import MEMBERS, Gateway, start_network
from harness.setting import CONTROL, WORK
from harness.timing import Later
from harness.verdict import judge

RATE, COUNT = 20, 60


def answer(delivery):
    delivery.answer = b"booked"
    return 200


def test_payments_leave_a_failed_path_that_both_ends_allow() -> None:
    start_network()
    (policy := WORK / "bob.yaml").write_text(f"acl: ['- {MEMBERS['core2']}', '+']")
    application = Application(answer)
    alice, bob = Gateway("alice"), Gateway("bob", application, policy=None if CONTROL else policy)
    for _ in range(5):
        alice.warm(bob)
        time.sleep(0.2)
    drop(*(f"ip daddr 127.1.{link}.0/24 meta length > 400" for link in (2, 4)))

    def pay(key):
        began = time.time()
        alice.post(bob, key, bytes(2425))
        return application.got(key).at - began if application.has(key) else float("inf")

    payments = []
    for number in range(COUNT):
        payments.append(Later(pay, f"payment-{number}"))
        time.sleep(1 / RATE)
    slowest = max(it.result() for it in payments)
    judge(slowest > 1, f"the slowest payment reached the application after {slowest:.2f} s")
