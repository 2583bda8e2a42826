"""A gateway's /health has an alarm in three states in which no payment passes.

Nothing listens at `--deliver-to`, and no message has come yet. It is stopping, and waits for a delivery. All of its
member's links are down. Control: none of these, and there is no such alarm.
"""

import time

from harness.applications import Application
from harness.domains import cut
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL, PORTS
from harness.timing import Later, comes_true, wait_for
from harness.verdict import judge_faults


def test_gateway_that_passes_no_payment_says_so() -> None:
    start_network()
    books, faults = Application(lambda it: time.sleep(50 * (it.key == "slow")) or 204), []
    payer, stopping, payee = Gateway("alice"), Gateway("bob", books), Gateway("bob", books)

    def expect(words, health):
        if comes_true(2 if CONTROL else 40, lambda: words in health()[1]) == CONTROL:
            faults.append(f"for {words!r}, /health says {health()}")

    def pay_and_ask():
        payer.post(payee, f"meanwhile-{time.time()}", timeout=1)
        return payer.health()

    expect("cannot be reached", Gateway("bob", books if CONTROL else next(PORTS)).health)
    Later(payer.post, stopping, "slow", timeout=30)
    wait_for(lambda: books.got("slow"), 20, "the slow payment")
    if not CONTROL:
        stopping.signal("TERM")
    expect("stopping", stopping.health)
    payer.warm(payee)
    for link in () if CONTROL else (2, 3):
        cut(link)
    expect("no path is left", pay_and_ask)
    judge_faults(faults, "each alarm is as it should be")
