"""A sender does not take its own pause of 1.5 s for its round trip, and so still knocks.

The answers to a few payments wait for a paused sender, and their receiver then crashes. Six seconds later, a payment on
a path of 45 ms must end as not sent. In the control no sender is paused.
"""

import signal
import time
from collections import Counter

from harness.lab import ALICE, BOB, Network
from harness.library import LabHost
from harness.setting import CONTROL
from harness.timing import Later, wait_for
from harness.verdict import fault, held


def test_paused_sender_still_knocks() -> None:
    network = Network()
    for link in 1, 2:
        network.degrade(f"{ALICE}#{link}", "delay_ms: 20", hostile=False)

    def last_outcome(port):
        sender, receiver = LabHost(network, ALICE, port, None), LabHost(network, BOB, port, None)

        def pay(number):
            sender.pay(receiver, number, 200)

        def outcome(number):
            return wait_for(lambda: [it[4] for it in sender.said if it[1:3] == ["end", str(number)]], 10, "an outcome")[
                0
            ]

        pay(0)
        outcome(0)
        for number in range(1, 200):
            pay(number)
            time.sleep(0.01)
        if not CONTROL:
            sender.process.send_signal(signal.SIGSTOP)
        time.sleep(0.3)
        receiver.process.kill()
        time.sleep(1.2)
        sender.process.send_signal(signal.SIGCONT)
        time.sleep(5)
        pay(1000)
        return outcome(1000)

    outcomes = Counter(it.result() for it in [Later(last_outcome, 31000 + it) for it in range(4)])
    summary = f"payments to receivers that had crashed 6 s before ended {dict(outcomes)}"
    if set(outcomes) != {"not_sent"}:
        fault(summary)
    held(summary)
