"""An application has a worker for each payment, and takes 0.2 s. A batch of 250 has five times that, as the manual advises.

Control: the timeout is 5 s.
"""

import asyncio
from functools import partial

import pytest

from harness.bank import Bank, last_outcomes
from harness.gateways import Gateway, start_network
from harness.payer import Payer, at_rate, numbered
from harness.setting import CONTROL
from harness.verdict import Fault, judge


async def check():
    bank = Bank(pause=0.2)
    alice, bob = Gateway("alice"), Gateway("bob", bank.port)
    alice.warm(bob)
    payer = Payer(alice, bob)
    posts = await at_rate(2000, numbered(250), partial(payer.post, timeout=5 if CONTROL else 1))
    await asyncio.gather(*posts.values())
    outcomes = last_outcomes(payer.told)
    return list(outcomes) != ["acknowledged"], f"the batch: {dict(outcomes)}"


@pytest.mark.xfail(raises=Fault, strict=False, reason="VH-7: a batch with the advised timeout is partly refused")
def test_short_timeout_of_five_answers_is_enough() -> None:
    start_network()
    judge(*asyncio.run(check()))
