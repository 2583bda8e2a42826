"""A try that gives no `after` follows what the last one did, also if that still waited for one in doubt (LK-5)."""

import time

from harness.applications import Application
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL
from harness.verdict import judge, need


def post(payer, to, key, seconds, **more):
    return payer.ask("POST", payer.target(to, deadline=time.time() + seconds, **more), {"Idempotency-Key": key})


def test_third_try_keeps_the_after_of_the_second() -> None:
    """Control: there is no third."""
    start_network()
    books = Application()
    alice, bob = Gateway("alice"), Gateway("bob", books)
    alice.warm(bob)
    bob.signal("STOP")
    need(post(alice, bob, "k", 0.5, wait="4").outcome == "unknown", "the first try is not in doubt")
    post(alice, bob, "k", 30, wait="0", after="lead")
    if not CONTROL:
        post(alice, bob, "k", 40, wait="0")
    bob.signal("CONT")
    told = alice.outcome("k", 10)
    judge(books.has("k"), f"its lead was never sent, and it is {told}")
