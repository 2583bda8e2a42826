"""One group pays another in batches at both ends, while the leader of each is killed, and then paused.

Clients ask any seat, and repeat at the next what has no outcome. Control: no fault.
"""

import asyncio
import time
from itertools import count, takewhile

from groups.test_lost_machine_loses_no_payment import harm
from harness.bank import Bank, last_outcomes
from harness.gateways import Gateway, start_network
from harness.groups import Group
from harness.payer import Payer, at_rate, for_each, numbered
from harness.setting import CONTROL
from harness.timing import Later
from harness.verdict import judge, judge_faults, need


async def pay_through_faults():
    bank = Bank(ledger=True, pause=0.02)
    alice, bob = Group("alice").found(), Group("bob", bank.port, ledger=True, batches=True).found()
    alice.seats[0].warm(bob.seats)
    payers = [Payer(it, bob.seats) for it in alice.seats]
    told = payers[1].told = payers[2].told = payers[0].told

    def faults():
        for how in "kill", "pause":
            for group in alice, bob:
                time.sleep(0.5)
                if not CONTROL:
                    harm(group, how)

    async def pay(name):
        keys, deadline, turns = numbered(10, name), time.time() + 20, count(int(name))
        while keys:
            results = await payers[next(turns) % 3].post_batch(keys, deadline=deadline)
            keys = [key for key, (_, outcome) in results.items() if not outcome]
            await asyncio.sleep(0.05)

    failing = Later(faults)
    tasks = await at_rate(30, takewhile(lambda _: failing.is_alive(), map(str, count())), pay)
    await asyncio.wait_for(asyncio.gather(*tasks.values()), 60)
    last = await for_each(told, lambda key: payers[0].get(key, wait=20))
    need(bank.largest_batch.value > 1, "the application got no batch of several")
    outcomes = last_outcomes(told)
    flaws = [*bank.flaws(told), *(f"{key} is {it}" for key, it in last.items() if it[1] in (None, "unknown"))]
    flaws += [outcomes["acknowledged"] < 0.9 * len(told) and "too few are acknowledged"]
    return flaws, f"{len(told)} payments: {dict(outcomes)}"


def test_groups_take_over_amid_batches() -> None:
    start_network()
    judge_faults(*asyncio.run(pay_through_faults()))


def test_group_moves_to_batches_one_seat_at_a_time() -> None:
    start_network()
    alice, bob = Gateway("alice"), Group("bob", Bank().port).found()
    outcomes = []
    for seat in bob.seats:
        seat.stop()
        seat.command = ["--deliver-batches-to" if it == "--deliver-to" else it for it in seat.command]
        seat.start()
        outcomes.append(alice.post(seat, f"through-{seat.port}", timeout=10).outcome)
        if outcomes[-1] == "acknowledged":
            bob.wait_until_whole()
    judge(set(outcomes) != {"acknowledged"}, f"payments through each changed seat were {outcomes}")
