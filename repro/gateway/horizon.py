"""Both gateways keep keys for 10 minutes. After that, repeats of 1,000 payments must get no outcome, and pay nothing.

It takes a quarter of an hour, so it has no id, and `all` leaves it out: repro/run --full repro/gateway/horizon.py
"""

import asyncio
import time
from collections import Counter

from bank import Bank
from harness import WORK, Gateway, logged, main, need
from payer import Payer, for_each, numbered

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


main(lambda: asyncio.run(check()))
