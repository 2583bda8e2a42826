"""An application has a worker for each payment, and takes 0.5 s. Twelve payments that take it 40 s come at once.

Those fill the first window. Each later one overtakes them, but its answer vouches for too few, so the same member gets
one payment through in 12 s. The first 5 s are not judged. Control: there are only four slow ones.
"""

import asyncio
import time
from collections import Counter
from functools import partial

from harness.applications import Application
from harness.gateways import Gateway, start_network
from harness.payer import Payer, at_rate, numbered
from harness.setting import CONTROL
from harness.verdict import judge


def answer(delivery):
    time.sleep(40 if delivery.key.startswith("slow") else 0.5)
    return 204


async def check():
    payer = Payer(Gateway("alice"), Gateway("bob", Application(answer)))
    await asyncio.gather(*(await at_rate(2, numbered(10, "before"), payer.post)).values())
    await at_rate(2000, numbered(4 if CONTROL else 12, "slow"), partial(payer.post, timeout=60))
    replies = await asyncio.gather(*(await at_rate(2, numbered(50), payer.post)).values())
    outcomes = Counter(outcome for _, outcome in replies[10:])
    return list(outcomes) != ["acknowledged"], f"from 5 to 25 s after the slow ones: {dict(outcomes)}"


def test_a_dozen_slow_payments_hold_up_no_others() -> None:
    start_network()
    judge(*asyncio.run(check()))
