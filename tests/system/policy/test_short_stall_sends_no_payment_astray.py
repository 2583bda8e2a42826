"""Payments keep to the paths that both ends allow "unless a failover needs another".

Of four carriers, each end forbids one of the two nearest. One of the other two is cut, and payments settle on the last.
Then a router on it is stopped for 0.1 s, as on a busy machine. The shared path loses nothing and is never 0.2 s slower,
so no payment may cross the carrier that Bob forbids. Control: no cut and no stop.
"""

import asyncio
import time

from harness.domains import cut
from harness.payer import Payer, at_rate, numbered
from harness.setting import CONTROL, PORTS
from harness.verdict import judge, need, say
from policy.taps import CARRIERS, Tap, answering, describe, four_carriers, gateway, with_bodies

RATE, SECONDS, STALL = 200, 8, 0.1


def test_short_stall_sends_no_payment_astray() -> None:
    async def check():
        (links, members), port = four_carriers(), next(PORTS)
        await asyncio.start_server(answering(1000), "127.0.0.1", port, backlog=1024)
        by_alice, by_bob, shared = (Tap(links[CARRIERS[n]]) for n in (0, 1, 3))
        payer = Payer(gateway("alice", CARRIERS[0]), gateway("bob", CARRIERS[1], port))
        await payer.post("first")
        need("body" in payer.answers.get("first", {}), "the first payment had no answer")
        await asyncio.sleep(1)
        began, load = time.monotonic(), asyncio.create_task(at_rate(RATE, numbered(RATE * SECONDS), payer.post))
        await asyncio.sleep(1)
        say(f"before any fault, on the carrier that Bob forbids: {describe(by_bob.since(began))}")
        if not CONTROL:
            await asyncio.to_thread(cut, links[CARRIERS[2]])
            await asyncio.sleep(2.5)
            say(f"after the cut, on the carrier that Bob forbids: {describe(by_bob.since(began))}")
            stopped = time.monotonic()
            await asyncio.to_thread(members["via3"].running["router"].pause, STALL)
            say(f"the stop took {time.monotonic() - stopped:.2f} s; from a third of a second on, payments may leave")
        outcomes = await asyncio.gather(*(await load).values())
        need(all(it[1] == "acknowledged" for it in outcomes), "not every payment was acknowledged")
        need(shared.packets or by_bob.packets, "the taps see nothing")
        strays = with_bodies(by_bob.since(began), "alice")
        words = f"on the carrier that Bob forbids: {describe(by_bob.since(began))}"
        words += f", over {strays[-1].at - strays[0].at:.1f} s" if strays else ""
        words += f"; on the one that Alice forbids: {describe(by_alice.since(began))}"
        return by_bob.since(began) or by_alice.since(began), words, words

    judge(*asyncio.run(check()))
