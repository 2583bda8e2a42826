"""Payments recover when a line comes back longer while their receivers stall.

The line is out for 0.5 s, and returns 300 ms longer each way, with no loss or queue. The receivers are paused for the
next 3 s. In the control no receiver is paused.
"""

import signal
import time
from collections import Counter

import pytest

from harness.lab import ALICE, BOB, SOUTH, Network
from harness.library import LabHost
from harness.setting import CONTROL
from harness.timing import Later, sleep_until
from harness.verdict import fault, held, unsure

RATE, SECONDS, JUDGED_S, PORTS = 100, 40, 10, range(31000, 31004)


@pytest.mark.long
def test_stall_does_not_hide_a_longer_line() -> None:
    network = Network()

    def pay(port, receiver, first):
        """Returns the outcomes of the last payments."""
        sleep_until(began + first / RATE)
        sender = LabHost(network, ALICE, port, SOUTH)
        for number in range(first, RATE * SECONDS):
            sleep_until(began + number / RATE)
            sender.pay(receiver, number, 2000)
        time.sleep(3)
        return Counter(it[4] for it in sender.ends() if int(it[2]) >= RATE * (SECONDS - JUDGED_S))

    receivers, began = [LabHost(network, BOB, port, SOUTH) for port in PORTS], time.monotonic()
    paying = [Later(pay, port, receiver, 0) for port, receiver in zip(PORTS, receivers)]
    fresh = Later(pay, 31010, receivers[0], 12 * RATE)
    time.sleep(4)
    network.degrade(f"{ALICE}#1", "loss: 1")
    time.sleep(0.5)
    for it in [] if CONTROL else receivers:
        it.process.send_signal(signal.SIGSTOP)
    network.degrade(f"{ALICE}#1", "delay_ms: 300")
    time.sleep(3)
    for it in receivers:
        it.process.send_signal(signal.SIGCONT)
    if set(fresh.result()) != {"acknowledged"}:
        unsure(f"the line does not work for a new sender: {fresh.result()}")
    outcomes = [dict(it.result()) for it in paying]
    summary = f"from 22 to 32 s after the faults, the senders' payments ended {outcomes}"
    if any(set(it) != {"acknowledged"} for it in outcomes):
        fault(summary)
    held(summary)
