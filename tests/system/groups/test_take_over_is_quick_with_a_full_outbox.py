"""No payment waits for 1 s when a leader is killed or paused, with 100,000 messages stored for a member that is down.

The clients are at a follower, and repeat nothing. The receiver keeps a ledger. Control: no fault.
"""

import asyncio
import time
from itertools import count, takewhile

import pytest

from harness.bank import Bank
from harness.gateways import Gateway, start_network
from harness.groups import Group
from harness.payer import Payer, at_rate, for_each, numbered
from harness.setting import CONTROL
from harness.timing import Later
from harness.verdict import judge, need, say

STORED, RATE, ROUNDS = 100_000, 200, 5


async def slowest_across(fault, payer, name):
    """The longest that a payment took to be acknowledged."""

    async def pay(key):
        began = time.monotonic()
        is_paid = await payer.post(key, timeout=10) == (200, "acknowledged")
        return time.monotonic() - began if is_paid else float("inf")

    failing = Later(lambda: (time.sleep(0.5), CONTROL or fault(), time.sleep(1.5)))
    tasks = await at_rate(RATE, takewhile(lambda _: failing.is_alive(), (f"{name}-{n}" for n in count())), pay)
    return max(await asyncio.gather(*tasks.values()))


async def take_overs():
    bank = Bank(ledger=True)
    alice, bob = Group("alice").found(), Group("bob", bank.port, ledger=True).found()
    alice.seats[0].warm(bob.seats)
    storing, deadline = Payer(alice.leader(), Gateway("carol", start=False)), time.time() + 86400
    stored = await for_each(numbered(STORED), lambda key: storing.post(key, deadline=deadline, wait="0"), 512)
    need(set(stored.values()) == {(202, "unknown")}, f"not all were stored: {set(stored.values())}")
    slowest = {}
    for side, group in ("payer", alice), ("receiver", bob):
        for how in "KILL", "STOP":
            for number in range(ROUNDS):
                victim = group.leader()
                # The receiver's leader is also the seat that gets the offers.
                payer = Payer(alice.followers()[0], [bob.leader(), *bob.followers()])
                took = await slowest_across(lambda: victim.signal(how), payer, f"{side}-{how}-{number}")
                slowest.setdefault(f"{side} {how}", []).append(round(took, 2))
                victim.signal("CONT") if victim.is_running() else victim.start()
                group.wait_until_whole()
                # Until payers have heard from it again.
                time.sleep(2)
            say(slowest)
    return max(map(max, slowest.values())) >= 1, f"the slowest payments took {slowest} s"


@pytest.mark.full_only
@pytest.mark.large_buffers
def test_take_over_is_quick_with_a_full_outbox() -> None:
    start_network()
    judge(*asyncio.run(take_overs()))
