"""A stored message for a receiver that is away does not hold up a planned stop.

Neither its round nor the client that waits for it may, since the next start goes on with it. Either would take a minute.
Control: the receivers stay.
"""

import time

from harness.applications import Application
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL
from harness.timing import Later
from harness.verdict import judge

LIMIT = 15


def stop_takes(leave, **terms):
    payer, payee = Gateway("alice"), Gateway("bob", Application())
    payer.warm(payee)
    if not CONTROL:
        leave(payee)
    target = payer.target(payee, deadline=time.time() + 3600, **terms)
    Later(payer.ask, "POST", target, {"Idempotency-Key": "statement", "Content-Length": "0"})
    time.sleep(2)
    began = time.monotonic()
    payer.stop()
    return time.monotonic() - began


def check():
    cases = {
        "a receiver that has crashed, and a client that had its 202": Later(stop_takes, Gateway.kill, wait="0"),
        "a receiver that has stopped, and a client that gave no `wait`": Later(stop_takes, Gateway.stop),
    }
    took = {case: it.result() for case, it in cases.items()}
    words = "; ".join(f"with {case}, the stop took {seconds:.0f} s" for case, seconds in took.items())
    return max(took.values()) > LIMIT, words


def test_stored_message_does_not_hold_up_a_stop() -> None:
    start_network()
    judge(*check())
