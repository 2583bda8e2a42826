"""Payments keep to the paths that both ends allow "unless a failover needs another". A loss of 1% needs none.

Bob forbids the faster of two carriers, and has answered. His link to the other then loses 1% of its packets, which
"resends deal with" (promise 4). No payment may cross the carrier that he forbids. Control: the link loses nothing.
"""

import asyncio
import time

from harness.commands import run
from harness.gateways import MEMBERS, Gateway, logged
from harness.payer import Payer, at_rate, numbered
from harness.setting import CONTROL, PORTS, TESSA, WORK
from harness.verdict import judge, need
from policy.carriers_lab import start_far_lab
from policy.taps import Tap, answering, describe, gateway, with_bodies

RATE, SECONDS = 50, 20


def test_slight_loss_sends_no_payment_astray() -> None:
    async def check():
        link, port = start_far_lab(), next(PORTS)
        await asyncio.start_server(answering(1000), "127.0.0.1", port, backlog=1024)
        await asyncio.sleep(3)
        tap, state = Tap(link), WORK / "state"
        payer = Payer(Gateway("alice", state=state), gateway("bob", MEMBERS["core1"], port))
        for key in "first", "second":
            await payer.post(key)
        await asyncio.sleep(2)
        need(tap.packets, "the tap did not see the first payment")
        if not CONTROL:
            event = f'{{do: degrade, link: "{MEMBERS["core2"]}#4", hostile: true, loss: 0.01}}'
            run(TESSA, "lab", "fault", "--dir", WORK / "lab", event)
        began = time.monotonic()
        await asyncio.gather(*(await at_rate(RATE, numbered(RATE * SECONDS), payer.post)).values())
        await asyncio.sleep(1)
        lines = logged(state)[2:]
        words = (
            f"the audit record has {sum(MEMBERS['core1'] in it['networks'] for it in lines)} of {len(lines)} payments on the "
            f"carrier that Bob forbids; the tap there saw {describe(tap.since(began))}"
        )
        return with_bodies(tap.since(began), "alice"), words, words

    judge(*asyncio.run(check()))
