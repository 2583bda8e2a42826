"""Stored messages that an application has put off all leave soon after it has taken one again.

It answers 429 for two minutes, as in a maintenance window. Control: for five seconds.
"""

import time

import pytest

from harness.applications import Application
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL
from harness.timing import comes_true
from harness.verdict import judge, need

MESSAGES = 50


@pytest.mark.long
def test_stored_messages_follow_once_one_is_taken() -> None:
    start_network()
    opens_at, taken = time.monotonic() + (5 if CONTROL else 120), []

    def answer(_):
        if time.monotonic() < opens_at:
            return 429
        taken.append(time.monotonic())
        return 204

    alice, bob = Gateway("alice"), Gateway("bob", Application(answer))
    for number in range(MESSAGES):
        headers = {"Idempotency-Key": f"stored-{number}", "Content-Length": "0"}
        reply = alice.ask("POST", alice.target(bob, deadline=time.time() + 86400, wait="0"), headers)
        need(reply.status in (200, 202), f"a message was not stored: {reply}")
    need(comes_true(240, lambda: len(taken) == MESSAGES), "not all were delivered")
    span = max(taken) - min(taken)
    judge(span > 6, f"the last was taken {span:.1f} s after the first")
