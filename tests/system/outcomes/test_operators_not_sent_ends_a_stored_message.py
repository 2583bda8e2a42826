"""A stored message that the receiver's operator has settled as not_sent is never POSTed again.

The application has answered one with 500, and another with 429. Control: they are not stored.
"""

import time

import pytest

from harness.applications import Application
from harness.commands import call
from harness.gateways import MEMBERS, Gateway, start_network
from harness.setting import CONTROL, TESSA
from harness.timing import wait
from harness.verdict import judge, need


@pytest.mark.long
def test_operators_not_sent_ends_a_stored_message() -> None:
    start_network()
    statuses = {"failed": 500, "deferred": 429}
    books = Application(lambda it: statuses.get(it.key, 204))
    alice, bob = Gateway("alice"), Gateway("bob", books)
    alice.warm(bob)
    settle, told = [TESSA, "gateway", "settle", "--at", f"127.0.0.1:{bob.port}", "--from", MEMBERS["alice"]], []
    for key in list(statuses):
        target = alice.target(bob, deadline=time.time() + (50 if CONTROL else 86400), wait="0")
        need(alice.ask("POST", target, {"Idempotency-Key": key}).status == 202, "it was not taken")
        # It is refused for as long as the application may act on the round that it has answered with 500.
        wait("the operator's word", lambda: call(*settle, key, "not_sent", check=False).returncode == 0, 75, 1)
        del statuses[key]
        told.append(alice.outcome(key, wait=30))
    judge(told != ["not_sent"] * 2, f"both were settled as not_sent, and the payer learns {told}")
