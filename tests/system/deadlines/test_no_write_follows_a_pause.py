"""A gateway that is paused between its check of the deadline and its write writes nothing.

Receiving gateways are paused for over 4 s, each at another instant of a delivery with timeout=1. The application, which
reads at once, must get nothing after Tessa-Deadline. Control: no pause.
"""

import time

import pytest

from harness.applications import Application
from harness.clocks import Stoppable
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL
from harness.timing import Later
from harness.verdict import fault, held, need

INSTANTS, ROUNDS = 50, 4


@pytest.mark.long
def test_no_write_follows_a_pause() -> None:
    start_network()
    application = Application()
    alice = Gateway("alice")
    receivers = [Stoppable("bob", application) for _ in range(INSTANTS)]
    paused = 0
    for turn in range(ROUNDS):
        for receiver in receivers:
            alice.warm(receiver)
        for readings, receiver in enumerate(receivers, 1 + turn * INSTANTS):
            time.sleep(0.02)
            receiver.stop_after(0 if CONTROL else readings)
            Later(alice.post, receiver, f"round-{turn}-reading-{readings}", timeout=1)
        time.sleep(4.5)
        paused += sum(receiver.resume() for receiver in receivers)
        time.sleep(1)
        # A second allows for this application's own delay.
        late = {it.key: round(it.at - it.deadline, 1) for it in application.deliveries if it.at > it.deadline + 1}
        if late:
            fault(f"expected no byte after Tessa-Deadline; whole requests came so late (s): {late}")
    need(CONTROL or paused >= INSTANTS, f"only {paused} pauses took place")
    need(
        any(not it.key.startswith("warm") for it in application.deliveries),
        "every pause came before the POST; raise INSTANTS",
    )
    held(f"{paused} pauses and {len(application.deliveries)} deliveries, none late")
