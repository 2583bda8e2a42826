"""The payer's seats are 80 or 200 ms from each other, and its leader is killed three times. The clients at a follower
repeat nothing, and all their payments are acknowledged. Control: no kill.
"""

import asyncio
import time
from collections import Counter
from itertools import count, takewhile

import pytest

from harness.bank import Bank
from harness.gateways import Gateway, start_network
from harness.groups import Group
from harness.payer import Payer, at_rate
from harness.setting import CONTROL
from harness.timing import Later
from harness.verdict import judge_faults

RATE = 50


async def take_overs(round_trip):
    bank, alice = Bank(), Group("alice", round_trip=round_trip).found()
    bob, results, times, faults = Gateway("bob", bank.port), Counter(), [], []
    for number in range(3):
        # The first follower stands first, and would need no session with another.
        leader, seat = alice.leader(), alice.followers()[1]
        seat.warm(bob)
        payer = Payer(seat, bob)

        async def pay(key):
            began = time.monotonic()
            results.update([await payer.post(key, timeout=20)])
            times.append(time.monotonic() - began)

        killing = Later(lambda: (time.sleep(1), CONTROL or leader.kill(), time.sleep(1)))
        tasks = await at_rate(RATE, takewhile(lambda _: killing.is_alive(), (f"{number}-{n}" for n in count())), pay)
        await asyncio.gather(*tasks.values())
        faults += bank.flaws(payer.told)
        if not CONTROL:
            leader.start()
            alice.wait_until_whole()
    faults += [list(results) != [(200, "acknowledged")] and f"the replies were {results}"]
    return faults, f"{len(times)} payments took {min(times):.2f} to {max(times):.2f} s"


def test_distant_seats_take_over() -> None:
    start_network()
    judge_faults(*asyncio.run(take_overs(0.08)))


@pytest.mark.long
def test_seats_on_other_continents_take_over() -> None:
    start_network()
    judge_faults(*asyncio.run(take_overs(0.2)))
