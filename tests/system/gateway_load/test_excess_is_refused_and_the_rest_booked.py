"""What an application cannot book is refused, and the rest is acknowledged.

An application takes 500 ms, so 256 POSTs at once book 512 a second. It is offered 800, for 60 s (15 s without --full).
No payment may be unknown 2 s past its deadline. With --full, 480 a second must be acknowledged. Control: it is offered
400, and all must be.
"""

import asyncio

from harness.bank import Bank, last_outcomes
from harness.gateways import Gateway, start_network
from harness.payer import Payer, at_rate, numbered
from harness.setting import CONTROL, FULL
from harness.verdict import judge

RATE, SECONDS = 400 if CONTROL else 800, 60 if FULL else 15


async def check():
    bank = Bank(pause=0.5)
    alice, bob = Gateway("alice"), Gateway("bob", bank.port)
    alice.warm(bob)
    payer = Payer(alice, bob)
    tasks = await at_rate(RATE, numbered(RATE * SECONDS), payer.post)
    booked_in_time = (len(bank.booked()) - 1) / SECONDS
    statuses = {status for status, _ in await asyncio.gather(*tasks.values())}
    outcomes, flaws = last_outcomes(payer.told), bank.flaws(payer.told)
    is_enough = outcomes["acknowledged"] == len(tasks) if CONTROL else booked_in_time >= (480 if FULL else 1)
    words = f"{dict(outcomes)}; {booked_in_time:.0f} a second were booked while the load lasted; flaws: {flaws}"
    return bool(flaws or statuses - {200, 503}) or not is_enough, words


def test_excess_is_refused_and_the_rest_booked() -> None:
    start_network()
    judge(*asyncio.run(check()))
