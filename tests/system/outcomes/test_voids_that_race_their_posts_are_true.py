"""Voids that race their POSTs settle truly, whatever the clocks do.

10,000 DELETEs race their POSTs to a ledger that pauses 10 s before it books (600 and 2 s without --full). Meanwhile the
clocks of the sender and of two instances step by an hour, each way. Every void must settle, and be true. Control: the
clocks do not step.
"""

import asyncio
import random
import time
from functools import partial

from harness.bank import Bank, last_outcomes
from harness.clocks import Hook
from harness.gateways import Gateway, start_network
from harness.payer import Payer, at_rate, for_each, numbered
from harness.setting import CONTROL, FULL
from harness.timing import Later
from harness.verdict import judge, need

KEYS, RATE, PAUSE = (numbered(10_000), 200, 10) if FULL else (numbered(600), 60, 2)


async def check():
    bank, dice = Bank(ledger=True, pause=PAUSE), random.Random(6)
    alice, *instances = gateways = [
        Gateway("alice", start=False),
        *(Gateway("bob", bank.port, ledger=True, start=False) for _ in range(2)),
    ]
    clocks = [Hook("wall", "if (clock == CLOCK_REALTIME) time->tv_sec += *dial;") for _ in gateways]
    for gateway, clock in zip(gateways, clocks, strict=True):
        gateway.start(clock.env)
    alice.warm(instances)
    payer = Payer(alice, instances)

    def step():
        steps = [(clock, seconds) for seconds in (3600, -3600) for clock in clocks]
        for clock, seconds in steps:
            for offset in 0, 0 if CONTROL else seconds:
                clock.set(offset)
                time.sleep(len(KEYS) / RATE / len(steps) / 2)
            clock.set(0)

    async def race(key):
        async def later(seconds, ask):
            await asyncio.sleep(seconds)
            await ask(key)

        # The void meets the POST at the gateway or in the ledger's pause, which may begin after a wait.
        lead = dice.choice([0, PAUSE, 2 * PAUSE]) + dice.uniform(-1, 1) * dice.choice([0.003, 0.05, 1])
        await asyncio.gather(later(-lead, partial(payer.post, timeout=4 * PAUSE)), later(lead, payer.void))

    stepping = Later(step)
    await asyncio.gather(*(await at_rate(RATE, KEYS, race)).values())
    stepping.result()
    ends = time.time() + 30
    await for_each(KEYS, lambda key: payer.void(key, wait=round(max(0, ends - time.time()))))
    # A POST that a void has overtaken may still be in its pause.
    await asyncio.sleep(PAUSE)
    outcomes, flaws = last_outcomes(payer.told), bank.flaws(payer.told)
    overtaken = bank.overtaken.value
    need(flaws or outcomes["acknowledged"] and overtaken, f"one side won every race: {dict(outcomes)}")
    is_settled = outcomes["acknowledged"] + outcomes["not_sent"] == len(KEYS)
    return bool(
        flaws
    ) or not is_settled, f"{dict(outcomes)}; {overtaken} POSTs found their void at the ledger; flaws: {flaws}"


def test_voids_that_race_their_posts_are_true() -> None:
    start_network()
    judge(*asyncio.run(check()))
