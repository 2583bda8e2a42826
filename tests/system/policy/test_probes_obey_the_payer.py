"""Once two gateways have exchanged their policies, none of their packets may touch a carrier that either forbids (PAY-9).

Alice forbids the faster of two carriers, and pays Bob 200 times a second over a round trip of 90 ms. He answers. Nothing
fails. From 5 s after the exchange, nothing of either gateway may cross the carrier that she forbids.
Control: she pays 20 times a second.
"""

import asyncio
import time

from harness.gateways import MEMBERS, Gateway
from harness.payer import Payer, at_rate, numbered
from harness.setting import CONTROL, PORTS, WORK
from harness.verdict import judge, need
from policy.carriers_lab import start_far_lab
from policy.taps import Tap, answering, describe, gateway

RATE, SECONDS = 20 if CONTROL else 200, 20


def test_probes_obey_the_payer() -> None:
    async def check():
        link, port = start_far_lab(), next(PORTS)
        await asyncio.start_server(answering(1000), "127.0.0.1", port, backlog=1024)
        await asyncio.sleep(3)
        tap, bob = Tap(link), Gateway("bob", port)
        # A payer with no policy shows that the tap works.
        other = Payer(Gateway("alice", state=WORK / "other"), Gateway("bob", port))
        await other.post("seen")
        need(tap.packets, "the tap sees nothing")
        other.gateway.kill()
        other.to.kill()
        payer = Payer(gateway("alice", MEMBERS["core1"]), bob)
        await payer.post("first")
        need("body" in payer.answers.get("first", {}), "the first payment had no answer")
        await asyncio.sleep(1)
        began = time.monotonic() + 4
        await asyncio.gather(*(await at_rate(RATE, numbered(RATE * SECONDS), payer.post)).values())
        strays = tap.since(began)
        words = f"on the carrier that Alice forbids: {describe(strays)}"
        words += f", the last {strays[-1].at - began + 5:.0f} s after the exchange" if strays else ""
        return strays, words, words

    judge(*asyncio.run(check()))
