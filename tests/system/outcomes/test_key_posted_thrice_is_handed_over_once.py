"""Each of 10,000 keys (1,000 without --full) is POSTed three times at once, and must be handed over once.

Then a changed body must get 422, another gateway 421, and /v1/outcomes list each key once. Control: each is POSTed once.
"""

import asyncio
from collections import Counter

from harness.bank import Bank
from harness.gateways import Gateway, start_network
from harness.payer import Payer, for_each, numbered
from harness.setting import CONTROL, FULL
from harness.verdict import judge

KEYS = numbered(10_000 if FULL else 1000)


async def check():
    bank = Bank()
    alice, other, bob = Gateway("alice"), Gateway("alice"), Gateway("bob", bank.port)
    alice.warm(bob)
    payer, stray = Payer(alice, bob), Payer(other, bob)
    copies = await for_each(KEYS, lambda key: asyncio.gather(*(payer.post(key) for _ in range(1 if CONTROL else 3))))
    changed = await for_each(KEYS, lambda key: payer.post(key, b"another payment"))
    misled = await for_each(KEYS, lambda key: stray.post(key, log=payer.log))
    seen = [dict(Counter(it)) for it in (sum(copies.values(), []), changed.values(), misled.values())]
    is_right = [list(it) for it in seen] == [[(200, "acknowledged")], [(422, None)], [(421, None)]]
    flaws, listed, page = bank.flaws(payer.told), [], {"next": 0}
    while (page := alice.ask("GET", f"/v1/outcomes?after={page['next']}").body).get("outcomes"):
        listed += [it["key"] for it in page["outcomes"]]
    flaws += [f"{len(listed)} outcomes are listed"] * (sorted(listed[1:]) != sorted(KEYS))
    return bool(flaws) or not is_right, f"copies, changed bodies and another gateway got {seen}; flaws: {flaws}"


def test_key_posted_thrice_is_handed_over_once() -> None:
    start_network()
    judge(*asyncio.run(check()))
