"""Messages are stored for an hour, with `wait=0`, for a sound receiver. No reason may say that their time is up.

Control: the requests wait for their outcomes.
"""

import time

from harness.applications import Application
from harness.gateways import Gateway, read_reply, start_network
from harness.setting import CONTROL
from harness.verdict import judge


def test_stored_message_is_given_a_true_reason() -> None:
    start_network()
    alice, bobs, reasons = Gateway("alice"), [Gateway("bob", Application()) for _ in range(2)], []
    alice.warm(bobs)
    for n in range(20):
        request = alice.request(bobs, f"k{n}", deadline=time.time() + 3600)
        with alice.connect() as connection:
            connection.sendall(request if CONTROL else request.replace(b"?", b"?wait=0&", 1))
            reasons.append(read_reply(connection, time.monotonic()).body.get("reason") or "")
        alice.outcome(f"k{n}", 20)
    false = [it for it in reasons if "timeout passed" in it]
    judge(false, f"{len(false)} of {len(reasons)} reasons are false: {false[:1]}")
