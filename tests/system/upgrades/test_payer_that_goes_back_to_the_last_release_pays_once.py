"""A payer that goes back to the last release for a while, with a message in its outbox, pays it once.

The last release may refuse the log. Otherwise the client repeats its request there. Then the payer is upgraded again.
Control: the payer only restarts.
"""

import time

import pytest

from harness.applications import Application
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL, LAST_RELEASE, TESSA, WORK
from harness.verdict import Unsure, judge, need


@pytest.mark.upgrade
def test_payer_that_goes_back_to_the_last_release_pays_once() -> None:
    start_network()
    books = Application()
    payer, payee = Gateway("alice", state=WORK / "log", start=False), Gateway("bob", books)
    payer.command[0] = LAST_RELEASE
    payer.start()
    payer.stop()
    payer.command[0] = TESSA
    payer.start()
    payee.stop()
    deadline = time.time() + 3600
    headers = {"Idempotency-Key": "rent", "Tessa-Log": payer.log_id(), "Content-Length": "0"}
    need(payer.ask("POST", payer.target(payee, deadline=deadline, wait="0"), headers).body.get("stored"), "not stored")
    need(payer.stop() == 0, "the stop was not clean")

    payer.command[0] = TESSA if CONTROL else LAST_RELEASE
    try:
        payer.start()
    except Unsure:
        need(payer.wait() == 2, "it neither started nor refused")
        repeat = f"refused ({payer.log.read_text().splitlines()[-1]})"
        payee.start()
    else:
        payee.start()
        repeat = payer.ask("POST", payer.target(payee, deadline=deadline), headers).outcome
        need(payer.stop() == 0, "the stop was not clean")
    payer.command[0] = TESSA
    payer.start()
    outcome, times = payer.outcome("rent", wait=15), len(books.deliveries)
    words = f"the repeat was {repeat}, the stored message {outcome}, and it was booked {times} times"
    judge((times, outcome) != (1, "acknowledged"), words)
