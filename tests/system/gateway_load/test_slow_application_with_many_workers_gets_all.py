"""A slow application with many workers has nothing refused.

Applications that have workers to spare, but take seconds, are offered far less than 256 POSTs at once can carry. From a
cold start, nothing may be refused: 200 at once that take 1 s, and 50 a second that take 3 s. Each has a timeout of five
times that. Control: they take a tenth of it.
"""

import asyncio
from functools import partial

from harness.bank import Bank, last_outcomes
from harness.gateways import Gateway, start_network
from harness.payer import Payer, at_rate, numbered
from harness.setting import CONTROL
from harness.verdict import judge


async def load(bank, rate, count, timeout):
    payer = Payer(Gateway("alice"), Gateway("bob", bank.port))
    await asyncio.gather(*(await at_rate(rate, numbered(count), partial(payer.post, timeout=timeout))).values())
    return dict(last_outcomes(payer.told))


async def check():
    banks = [Bank(pause=seconds / (10 if CONTROL else 1)) for seconds in (1, 3)]
    outcomes = await asyncio.gather(load(banks[0], 2000, 200, 5), load(banks[1], 50, 500, 15))
    return any(list(it) != ["acknowledged"] for it in outcomes), f"the burst: {outcomes[0]}; the stream: {outcomes[1]}"


def test_slow_application_with_many_workers_gets_all() -> None:
    start_network()
    judge(*asyncio.run(check()))
