"""Ordinary payments keep to the paths that both ends allow "unless a failover needs another".

Bob allows one carrier of four, and has answered. Alice sends one protected payment, which may take a second path and
end the steering for 10 s. Nothing fails. From 15 s later, no ordinary payment may cross a carrier that Bob forbids.
Control: that one payment is not protected.
"""

import asyncio
import time

import pytest

from harness.gateways import Gateway
from harness.payer import Payer, numbered
from harness.setting import CONTROL, PORTS, WORK
from harness.verdict import fault, judge, need
from policy.taps import CARRIERS, Tap, answering, describe, four_carriers, with_bodies

GAP = 0.2


@pytest.mark.long
def test_protected_payment_ends_no_steering() -> None:
    async def check():
        (links, _), port = four_carriers(), next(PORTS)
        await asyncio.start_server(answering(1000), "127.0.0.1", port)
        *forbidden, shared = (Tap(links[it]) for it in CARRIERS)
        (policy := WORK / "bob.yaml").write_text(f"acl: {[*(f'- {it}' for it in CARRIERS[:3]), '+']}")
        payer = Payer(Gateway("alice"), Gateway("bob", port, policy=policy))

        async def pay_for(seconds, name):
            """Returns what has crossed the forbidden carriers meanwhile."""
            began = time.monotonic()
            for key in numbered(int(seconds / GAP), name):
                await payer.post(key)
                need("body" in payer.answers.get(key, {}), f"{key} had no answer")
                await asyncio.sleep(GAP)
            return [it for tap in forbidden for it in tap.since(began)]

        await payer.post("opening")
        await pay_for(1, "first")
        if with_bodies(await pay_for(2, "before"), "alice"):
            fault("payments were not steered to begin with (RT-21, RT-25)")
        need(with_bodies(shared.packets, "alice"), "the taps see nothing")
        status, _ = await payer.post("special", **({} if CONTROL else {"protected": "true"}))
        need(status == 200, f"the protected payment got {status}")
        await pay_for(15, "meanwhile")
        strays = await pay_for(20, "later")
        words = f"15 to 35 s later, 100 ordinary payments put on carriers that Bob forbids: {describe(strays)}"
        return with_bodies(strays, "alice"), words, words

    judge(*asyncio.run(check()))
