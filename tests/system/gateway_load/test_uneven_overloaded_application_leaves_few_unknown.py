"""An overloaded application is handed only what it can answer in time, so at most 5% of outcomes are unknown.

Its 16 workers take 1 s on average, exponentially distributed, so that under 1% of payments miss their 5 s by
themselves. It is offered 30 a second, and the last 80 s of 120 are judged (TA-4). Control: 10 a second.
"""

import asyncio
import random
import threading
import time
from collections import Counter

import pytest

from harness.applications import Application
from harness.gateways import Gateway, start_network
from harness.payer import Payer, at_rate, numbered
from harness.setting import CONTROL
from harness.verdict import judge

RATE = 10 if CONTROL else 30


async def check():
    workers, times = threading.Semaphore(16), random.Random(1)

    def book(_):
        with workers:
            time.sleep(times.expovariate(1))
        return 204

    payer = Payer(Gateway("alice"), Gateway("bob", Application(book)))
    replies = await asyncio.gather(*(await at_rate(RATE, numbered(RATE * 120), payer.post)).values())
    outcomes = Counter(outcome for _, outcome in replies[RATE * 40 :])
    return outcomes["unknown"] > 0.05 * outcomes.total(), f"in the last 80 s: {dict(outcomes)}"


@pytest.mark.full_only
def test_uneven_overloaded_application_leaves_few_unknown() -> None:
    start_network()
    judge(*asyncio.run(check()))
