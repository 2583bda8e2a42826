"""Spares share a load that one line cannot carry, and a full line is not taken for a lossy one (F7).

Alice has two lines of 2 Mbit/s, and pays 160 times a second, which both together just carry. Nothing fails.
Nine in ten must be acknowledged, and no link may be blamed. Control: the lines have 10 Mbit/s.
"""

import asyncio

import pytest

from harness.gateways import Gateway
from harness.payer import Payer, at_rate, numbered
from harness.setting import CONTROL, PORTS
from harness.timing import tally
from harness.verdict import Fault, judge
from policy.carriers_lab import start_lab
from policy.taps import answering

RATE, SECONDS, MBIT = 160, 20, 10 if CONTROL else 2


@pytest.mark.xfail(raises=Fault, strict=False, reason="WS-6: a line that is only full is avoided as lossy")
def test_two_full_lines_share_the_load() -> None:
    async def check():
        start_lab(MBIT)
        await asyncio.start_server(answering(10), "127.0.0.1", port := next(PORTS), backlog=1024)
        payer = Payer(Gateway("alice"), Gateway("bob", port))
        await payer.post("first")
        posts = await at_rate(RATE, numbered(RATE * SECONDS), lambda key: payer.post(key, timeout=5))
        outcomes = [it[1] for it in await asyncio.gather(*posts.values())]
        health = payer.gateway.health()[1]
        is_broken = outcomes.count("acknowledged") < 0.9 * len(outcomes) or "avoided" in health
        return is_broken, f"{tally(outcomes)}; /health: {health}"

    judge(*asyncio.run(check()))
