"""Every sender gets a share of a full line (F8).

20 hosts each offer 10 payments of 1 KB a second to a line that carries about half of that, with a queue of 500 ms. In
the control the line has room for all.
"""

import time

import pytest

from harness.lab import ALICE, BOB, SOUTH, Network
from harness.library import LabHost
from harness.setting import CONTROL
from harness.timing import Later, sleep_until
from harness.verdict import fault, held, unsure

SENDERS, RATE, WATCH_S, EXCUSED_S = 20, 10, 40, 20


@pytest.mark.long
def test_every_sender_gets_a_share_of_a_full_line() -> None:
    network = Network()

    def pay():
        began = time.monotonic()
        for number in range(1, RATE * (2 + WATCH_S)):
            for place, sender in enumerate(senders):
                sleep_until(began + (number + place / SENDERS) / RATE)
                sender.pay(receiver, number, 1000)

    senders = [LabHost(network, ALICE, 31001 + it, SOUTH) for it in range(SENDERS)]
    receiver = LabHost(network, BOB, 31000, SOUTH)
    paying = Later(pay)
    time.sleep(2)
    network.degrade(f"{ALICE}#1", f"bandwidth_mbit: {4 if CONTROL else 0.8}, queue_ms: 500")
    since = time.time() + EXCUSED_S
    paying.join()
    time.sleep(5.5)
    ends = [[it[4] for it in sender.ends(since)] for sender in senders]
    if min(map(len, ends)) < RATE * (WATCH_S - EXCUSED_S) / 2:
        unsure("too few payments ended")
    paid = sorted(it.count("acknowledged") for it in ends)
    unknown = 100 * sum(it.count("unknown") for it in ends) / sum(map(len, ends))
    summary = (
        f"from {EXCUSED_S} to {WATCH_S} s the senders had {paid} payments acknowledged; {unknown:.0f}% ended unknown"
    )
    if paid[0] < sum(paid) / SENDERS / 10:
        fault(summary)
    held(summary)
