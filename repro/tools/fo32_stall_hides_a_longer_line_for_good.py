"""FO-32: a line comes back longer while the receivers stall, and most payments are refused for good.

The line is out for 0.5 s, and returns 300 ms longer each way, with no loss or queue. The receivers are paused for the next 3 s.
Their first answers make a step of 3 s, which the next ones refute, and the true step is never suspected.
A sender that starts later has no payment refused. In the control no receiver is paused.
"""

import signal
import time
from collections import Counter

from harness import ALICE, BOB, CONTROL, SOUTH, LabHost, Network, background, fault, held, sleep_until, unsure

RATE, SECONDS, JUDGED_S, PORTS = 100, 40, 10, range(31000, 31004)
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
paying = [background(pay, port, receiver, 0) for port, receiver in zip(PORTS, receivers)]
fresh = background(pay, 31010, receivers[0], 12 * RATE)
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
