"""A kill leaves the networks of the last payments in the record.

A sending gateway is killed at the moment that a payment reaches the application, five times. Each of those payments
must have a line with the networks that the receiver saw, and its path unless it is marked as an estimate.
Control: the kill comes half a second later.
"""

import time

from harness.applications import Application
from harness.gateways import MEMBERS, Gateway, logged, start_network
from harness.setting import CONTROL, WORK
from harness.verdict import judge, need

ROUNDS = 5


def test_kill_keeps_the_networks_of_the_last_payments() -> None:
    start_network()

    def book(delivery):
        if delivery.key.startswith("last"):
            time.sleep(0.5 if CONTROL else 0)
            alice.signal("KILL")
        return 204

    alice, bob = Gateway("alice", state=WORK / "state"), Gateway("bob", Application(book), state=WORK / "payee")
    for turn in range(ROUNDS):
        for n in range(30):
            alice.pay(bob, f"earlier-{turn}-{n}")
        alice.post(bob, f"last-{turn}")
        alice.wait()
        alice.start()
        need(alice.outcome(f"last-{turn}", 10) == "acknowledged", "a payment did not settle")
    alice.stop()
    lines = [it for it in logged(WORK / "state") if it["key"].startswith("last")]
    crossed = {it["key"]: set(it["networks"]) for it in logged(WORK / "payee") if it["networks"]}

    def is_traced(line):
        has_path = any(MEMBERS["bob"] in it for it in line.get("paths", []))
        return crossed[line["key"]] <= set(line["networks"] or []) and (has_path or line.get("estimated", False))

    traced = sum(map(is_traced, lines))
    judge(traced != ROUNDS, f"{traced} of {ROUNDS} payments that were under way have their networks")
