"""A gateway with a full disk refuses new keys, and answers repeats.

The sender's disk is full. 1,000 new POSTs must get no outcome, while repeats of earlier ones get theirs. Then the
receiver's is, and they must be not sent. Once there is room, a new try pays each. Control: no disk fills.
"""

import asyncio
import time
from collections import Counter

from harness.bank import Bank
from harness.disks import Disk
from harness.gateways import Gateway, start_network
from harness.payer import Payer, for_each, numbered
from harness.setting import CONTROL
from harness.timing import wait_for
from harness.verdict import judge, need

EARLIER, KEYS = numbered(100, "earlier"), numbered(1000)


async def check():
    bank, disks = Bank(), [Disk(16), Disk(16)]
    alice, bob = Gateway("alice", state=disks[0].path / "log"), Gateway("bob", bank.port, state=disks[1].path / "log")
    alice.warm(bob)
    payer, seen = Payer(alice, bob), []

    async def pay(keys, expected, seconds=5):
        replies = await for_each(keys, lambda key: payer.post(key, deadline=time.time() + seconds), at_once=250)
        seen.append((dict(Counter(replies.values())), (200, "acknowledged") if CONTROL else expected))

    await pay(EARLIER, (200, "acknowledged"))
    for gateway, disk, expected in (alice, disks[0], (507, None)), (bob, disks[1], (503, "not_sent")):
        if not CONTROL:
            disk.fill()
            # A log keeps some room in hand.
            for turn in range(100):
                replies = await for_each(
                    numbered(500, f"{gateway.port}-{turn}"), lambda key: payer.post(key, timeout=1)
                )
                if all(status != 200 for status, _ in replies.values()):
                    break
            need(gateway.health()[0] != 200, "the full disk raised no alarm")
        await pay(KEYS, expected, seconds=1)
        await pay(EARLIER, (200, "acknowledged"))
        booked = len(bank.booked().keys() & set(KEYS))
        seen.append(({booked: 1}, len(KEYS) if CONTROL else 0))
        disk.free()
        need(wait_for(lambda: gateway.health()[0] == 200, 15), "the gateway did not recover")
    # Without a ledger, the books cannot tell a new try from the one that was not sent.
    flaws = bank.flaws(payer.told)
    payer.told.clear()
    await pay(KEYS, (200, "acknowledged"))
    flaws += bank.flaws(payer.told) + [
        f"expected {right}, and got {got}" for got, right in seen if list(got) != [right]
    ]
    return bool(flaws), "; ".join(flaws) or f"in turn: {[got for got, _ in seen]}"


def test_full_disk_refuses_new_keys_and_answers_old_ones() -> None:
    start_network()
    judge(*asyncio.run(check()))
