"""A payer that goes back to 0.3 for a while, with a message in its outbox, pays it once.

The client repeats its request, and 0.3 delivers it. After the next upgrade the outbox offers it too.
Control: the payer only restarts.
"""

import time

import pytest

from harness.applications import Application
from harness.gateways import Gateway, start_network
from harness.setting import BIN, CONTROL, TESSA
from harness.verdict import judge, need


def check():
    books = Application()
    payer, payee = Gateway("alice"), Gateway("bob", books)
    payee.stop()
    deadline = time.time() + 3600
    headers = {"Idempotency-Key": "rent", "Tessa-Log": payer.log_id(), "Content-Length": "0"}
    need(payer.ask("POST", payer.target(payee, deadline=deadline, wait="0"), headers).body.get("stored"), "not stored")

    def run(program):
        need(payer.stop() == 0, "the stop was not clean")
        payer.command[0] = program
        payer.start()

    run(TESSA if CONTROL else str(BIN / "tessa-0.3"))
    payee.start()
    repeat = payer.ask("POST", payer.target(payee, deadline=deadline), headers)
    run(TESSA)
    outcome = payer.outcome("rent", wait=15)
    times = len(books.deliveries)
    return (times, outcome) != (
        1,
        "acknowledged",
    ), f"the repeat was {repeat.outcome}, the stored message {outcome}, and it was booked {times} times"


@pytest.mark.needs_release("0.3")
def test_payer_that_goes_back_to_0_3_pays_once() -> None:
    start_network()
    judge(*check())
