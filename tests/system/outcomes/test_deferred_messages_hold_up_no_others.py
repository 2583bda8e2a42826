"""Stored messages that the application puts off with 429 hold up none that has not been offered yet.

The application takes 50 ms for any message. Control: none is put off.
"""

import time

import pytest

from harness.applications import Application
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL
from harness.timing import sleep_until, wait_for
from harness.verdict import judge
from names.stored import store, submit


def put_off(count, **more):
    """Returns once each has been offered."""

    def answer(delivery):
        time.sleep(0.05)
        return 429 if delivery.key.startswith("later") and not CONTROL else 204

    start_network()
    application = Application(answer)
    alice, bob = Gateway("alice"), Gateway("bob", application)
    alice.warm(bob)
    for number in range(count):
        store(alice, bob, f"later-{number}", time.time() + 3600, **more)
    wait_for(lambda: len({it.key for it in application.deliveries}) > count, 100, "their first offers")
    return alice, bob, application


@pytest.mark.long
def test_deferred_messages_hold_up_no_others() -> None:
    """300 are put off. 50 sound ones a second follow, for 20 s."""
    alice, bob, application = put_off(300)
    stored, began = {}, time.monotonic()
    for number in range(1000):
        sleep_until(began + number / 50)
        stored[f"sound-{number}"] = time.time()
        store(alice, bob, f"sound-{number}", time.time() + 3600)
    time.sleep(1)
    came = {it.key: it.at for it in application.deliveries if it.key in stored}
    longest = max(came.get(key, time.time()) - at for key, at in stored.items())
    judge(longest > 2, f"{len(came)} of {len(stored)} sound messages have come; the longest wait is {longest:.2f} s")


@pytest.mark.long
def test_deferred_message_has_no_bulk_payment_refused() -> None:
    """One stored bulk message has been put off for 45 s. A bulk payment with a timeout of 3 s follows its next offer."""
    alice, bob, application = put_off(1, priority="bulk")
    if not CONTROL:
        time.sleep(45)
        offers = len(application.deliveries)
        wait_for(lambda: len(application.deliveries) > offers, 10, "its next offer")
    time.sleep(0.3)
    reply = submit(alice, bob, "sound", None, priority="bulk", timeout="3", wait="10")
    judge(reply.outcome != "acknowledged", f"the bulk payment gets {reply}")
