"""An overloaded application is handed only what it can answer in time, so at most 5% of outcomes are unknown.

It books 200 payments a second (4 workers, 20 ms each), and is offered 300. A second instance is idle. Control: 150 a
second are offered.
"""

import asyncio
import time
from collections import Counter

from harness.applications import Application, Workers
from harness.gateways import Gateway, start_network
from harness.payer import Payer, at_rate, numbered
from harness.setting import CONTROL
from harness.verdict import judge, need

RATE, SECONDS, JUDGED = 150 if CONTROL else 300, 20, 6


async def check():
    busy, idle = Application(Workers()), Application()
    alice, instances = Gateway("alice"), [Gateway("bob", busy), Gateway("bob", idle)]
    alice.pay(instances, "earlier")
    began, payer = time.time(), Payer(alice, instances)
    posts = await at_rate(RATE, numbered(RATE * SECONDS), lambda key: payer.post(key, b"pay 100"))
    need(time.time() < began + SECONDS + 1, "the client fell behind")
    last = {key: (await post)[1] for key, post in list(posts.items())[-RATE * JUDGED :]}
    time.sleep(2)
    outcomes, booked = Counter(last.values()), sum(it.key in last for it in busy.deliveries)
    words = f"in the last {JUDGED} s: {dict(outcomes)}; {booked} were booked, and the idle instance got {len(idle.deliveries)}"
    return outcomes["unknown"] + outcomes[None] > 0.05 * len(last), words


def test_overloaded_application_leaves_few_unknown() -> None:
    start_network()
    judge(*asyncio.run(check()))
