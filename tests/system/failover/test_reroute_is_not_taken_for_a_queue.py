"""A line that drops out and comes back longer is not taken for a queue (F8).

Three hosts each send 200 payments a second on a line with no limit. It loses everything for 0.5 s, and is then 150 ms
longer each way. In the control the step comes with no loss.
"""

import time

import pytest

from harness.lab import ALICE, BOB, SOUTH, Network
from harness.library import LabHost
from harness.setting import CONTROL
from harness.timing import Later, sleep_until
from harness.verdict import Fault, fault, held, unsure

RATE, WATCH_S, EXCUSED_S = 200, 30, 20


@pytest.mark.long
@pytest.mark.xfail(raises=Fault, strict=False, reason="RR-1: rarely, senders go on refusing payments")
def test_reroute_is_not_taken_for_a_queue() -> None:
    network = Network()

    def pay():
        began = time.monotonic()
        for number in range(1, RATE * (4 + WATCH_S)):
            sleep_until(began + number / RATE)
            for sender in senders:
                sender.pay(receiver, number, 2000)

    senders = [LabHost(network, ALICE, 31001 + it, SOUTH) for it in range(3)]
    receiver = LabHost(network, BOB, 31000, SOUTH)
    paying = Later(pay)
    time.sleep(3)
    if not CONTROL:
        network.degrade(f"{ALICE}#1", "loss: 1, for_s: 0.5")
        time.sleep(0.5)
    network.degrade(f"{ALICE}#1", "delay_ms: 150")
    rerouted = time.time()
    paying.join()
    time.sleep(2)
    ends = [it.ends(rerouted + EXCUSED_S) for it in senders]
    if min(map(len, ends)) < RATE * (WATCH_S - EXCUSED_S) / 2:
        unsure("too few payments ended")
    refused = [round(100 * sum(it[5] == "Busy" for it in lines) / len(lines)) for lines in ends]
    summary = f"from {EXCUSED_S} s after the reroute, the senders refused {refused} percent of their payments as busy"
    if max(refused) > 10:
        fault(summary)
    held(summary)
