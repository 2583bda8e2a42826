"""TR-23: all three of the bank's replicas stop, and one comes back. A running gateway with paths then needs a new session.

L10: paths work with no replica, at a recorded cost of 1.1 s. The lone replica never ends its feed, but each of its
answers restarts the host's patience, so the handshake waits for up to 5 s. Control: none comes back.
"""

import time

from harness import CONTROL, Network, note, run, verdict

ROUNDS = 4
LIMIT = 2


def main():
    net = Network()
    house, bank = net.add("house", "7-ff00:0:1", core=True), net.add("bank", "7-ff00:0:20", replicas=3)
    net.link(house, "child", bank)
    net.found(house)
    net.start()
    till, teller = house.host("till").recv(), bank.host("teller").gateway()
    teller.must_pay(till)

    results = []
    for _ in range(ROUNDS):
        bank.stop(1, 2, 3)
        if not CONTROL:
            bank.start(1)
        time.sleep(7)
        till.stop()
        till.recv()
        began = time.monotonic()
        results.append((teller.pay(till, 4), round(time.monotonic() - began, 1)))
        note(f"{teller.said}, after {results[-1][1]} s")
        bank.start(*(n for n in bank.replicas if n not in bank.running))
        time.sleep(6)
    is_late = any(outcome != "acknowledged" or took > LIMIT for outcome, took in results)
    verdict(is_late, f"with one replica up, the payments and their seconds: {results}", f"all were in time: {results}")


run(main)
