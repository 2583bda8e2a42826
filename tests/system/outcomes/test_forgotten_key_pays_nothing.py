"""A repeat of a key that has been forgotten gets no outcome, and pays nothing.

Both gateways keep keys for 10 minutes, and 1,000 payments are repeated after that.
"""

import asyncio
import time
from collections import Counter

import pytest

from harness.bank import Bank
from harness.gateways import Gateway, logged, start_network
from harness.payer import Payer, for_each, numbered
from harness.setting import WORK
from harness.verdict import judge, need

KEYS = numbered(1000)


async def check():
    bank = Bank()
    alice, bob = Gateway("alice", state=WORK / "log", start=False), Gateway("bob", bank.port, start=False)
    for gateway in alice, bob:
        gateway.command += ["--keep", "10m"]
        gateway.start()
    payer, deadline = Payer(alice, bob), time.time() + 20
    replies = await for_each(KEYS, lambda key: payer.post(key, deadline=deadline))
    need(set(replies.values()) == {(200, "acknowledged")}, "the first payments failed")
    while (await payer.get(KEYS[-1]))[0] == 200:
        need(time.time() < deadline + 1500, "nothing was forgotten in 25 minutes")
        await asyncio.sleep(5)
    kept = time.time() - deadline
    repeats = Counter((await for_each(KEYS, lambda key: payer.post(key, deadline=deadline))).values())
    lines, flaws = len(logged(WORK / "log")), bank.flaws(payer.told)
    is_right = kept >= 600 and list(repeats) == [(404, None)] and lines == len(KEYS) and not flaws
    return (
        not is_right,
        f"forgotten after {kept:.0f} s; repeats got {dict(repeats)}; {lines} audit lines; flaws: {flaws}",
    )


@pytest.mark.full_only
def test_forgotten_key_pays_nothing() -> None:
    start_network()
    judge(*asyncio.run(check()))
