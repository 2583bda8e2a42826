"""A flow leaves a hostile router within 1 s, although the line to another member has just grown longer (B6, F1).

Each of three hosts pays 20 receivers in SOUTH over its only permitted line there, and one in BOB over NORTH. The first
line grows by 400 ms each way, with no loss or queue. Then BOB's router towards NORTH drops all messages. A cached path
avoids both faults. In the control the first line keeps its length.
"""

import time

from harness.lab import ALICE, BOB, NORTH, SOUTH, Network
from harness.library import LabHost
from harness.setting import CONTROL
from harness.timing import Later, sleep_until
from harness.verdict import fault, held, unsure

RATE, SECONDS, OTHERS = 25, 10, range(31001, 31021)


def test_longer_line_to_others_delays_no_failover() -> None:
    network = Network()

    def pay(sender, first):
        began = time.monotonic()
        for number in range(first, first + RATE * SECONDS):
            sender.pay(receiver, number, 200, flush=False)
            for place, port in enumerate(OTHERS):
                sleep_until(began + (number - first + place / len(OTHERS)) / RATE)
                sender.pay(others[place], port * 10_000 + number, 200, endpoint=1)

    others = [LabHost(network, SOUTH, port, None, NORTH) for port in OTHERS]
    senders = [LabHost(network, ALICE, 31000 + it, None, NORTH) for it in range(3)]
    receiver = LabHost(network, BOB, 31000, None, NORTH)
    paying = [Later(pay, sender, 1 + 1000 * place) for place, sender in enumerate(senders)]
    time.sleep(4)
    if not CONTROL:
        network.degrade(f"{ALICE}#2", "delay_ms: 400")
    time.sleep(1.4)
    failed = time.time()
    ip, port = network.router(BOB, "A").split(":")
    network.drop(f"ip saddr {ip} udp sport {port} udp dport 31000")
    for it in paying:
        it.join()
    time.sleep(3)
    sent = {it[2]: float(it[3]) for sender in senders for it in sender.ends(failed) if int(it[2]) < 10_000}
    got = {it[2]: float(it[0]) for it in receiver.said if it[1] == "got"}
    if len(sent) < RATE:
        unsure(f"only {len(sent)} payments ended")
    slowest = max(got.get(number, float("inf")) - at for number, at in sent.items())
    summary = f"the slowest payment to BOB took {slowest:.2f} s"
    if slowest > 1:
        fault(summary)
    held(summary)
