"""An application has two workers that take 1 s for a payment. It also answers another member's 50 queries a second at once.

Those answers must not vouch for a whole batch of 100 payments, most of which would be answered far too late.
Control: there are no queries.
"""

import asyncio
import threading
import time

import pytest

from harness.applications import Application
from harness.bank import last_outcomes
from harness.gateways import Gateway, start_network
from harness.payer import Payer, at_rate, numbered
from harness.setting import CONTROL
from harness.verdict import Fault, judge, need

FIRST_WINDOW = 10


async def check(asking):
    workers = threading.Semaphore(2)

    def answer(delivery):
        if delivery.key.startswith("payment"):
            with workers:
                time.sleep(1)
        return 204

    books = Application(answer)
    bob = Gateway("bob", books)
    payer, asker = Payer(Gateway("alice"), bob), Payer(Gateway(asking), bob)
    queries = asyncio.create_task(at_rate(50, numbered(0 if CONTROL else 300, "query"), asker.post))
    await asyncio.sleep(4)
    await asyncio.gather(*(await at_rate(2000, numbered(100), payer.post)).values())
    await asyncio.gather(*(await queries).values())
    outcomes = last_outcomes(payer.told)
    keys = [it.key for it in books.deliveries]
    need(len(set(keys)) == len(keys), "a message was delivered twice")
    for key, replies in (payer.told | asker.told).items():
        need(replies[-1][0] != ("not_sent" if books.has(key) else "acknowledged"), f"{key} is falsely {replies}")
    return outcomes["unknown"] > FIRST_WINDOW, f"the batch: {dict(outcomes)}"


@pytest.mark.full_only
def test_quick_answers_vouch_for_no_slow_batch() -> None:
    start_network()
    judge(*asyncio.run(check("carol")))


@pytest.mark.xfail(raises=Fault, reason="VH-5: a member's own quick messages vouch for its slow batch")
def test_nor_do_the_same_members() -> None:
    start_network()
    judge(*asyncio.run(check("alice")))
