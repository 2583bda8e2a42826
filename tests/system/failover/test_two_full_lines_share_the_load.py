"""Spares share a load that one line cannot carry, and a full line is not taken for a lossy one (F7).

Alice has two thin lines, and pays at a rate which both together just carry. Nothing fails. Control: they have 10 Mbit/s.
"""

import asyncio
from collections import Counter

import pytest

from harness.gateways import Gateway
from harness.payer import Payer, at_rate, numbered
from harness.setting import CONTROL, PORTS
from harness.timing import tally
from harness.verdict import Fault, judge, rule_out
from policy.carriers_lab import start_lab
from policy.taps import answering

SECONDS = 20


async def play(mbit, rate):
    """Returns the outcomes, and the payer's health."""
    start_lab(10 if CONTROL else mbit)
    await asyncio.start_server(answering(10, booked := Counter()), "127.0.0.1", port := next(PORTS), backlog=1024)
    payer = Payer(Gateway("alice"), Gateway("bob", port))
    await payer.post("first")
    posts = await at_rate(rate, numbered(rate * SECONDS), lambda key: payer.post(key, timeout=5))
    outcomes = {key: (await it)[1] for key, it in posts.items()}
    rule_out(
        max(booked.values()) > 1 and "a payment was booked twice",
        any(it == "acknowledged" and key not in booked for key, it in outcomes.items()) and "a payment is lost",
        any(it == "not_sent" and key in booked for key, it in outcomes.items()) and "a not_sent is false",
        sum(key in booked for key in outcomes) < len(outcomes) / 4 and f"hardly any pass: {tally(outcomes.values())}",
    )
    return list(outcomes.values()), payer.gateway.health()[1]


@pytest.mark.xfail(raises=Fault, strict=False, reason="WS-6: two full lines carry as much as one")
def test_two_full_lines_share_the_load() -> None:
    outcomes, _ = asyncio.run(play(mbit=2, rate=160))
    judge(outcomes.count("acknowledged") < 0.9 * len(outcomes), tally(outcomes))


@pytest.mark.xfail(raises=Fault, strict=False, reason="FL-1: in about one run of fifty, a full line is blamed")
def test_full_line_is_not_blamed() -> None:
    outcomes, health = asyncio.run(play(mbit=1, rate=75))
    judge("avoided" in health, f"{tally(outcomes)}; /health: {health}")
