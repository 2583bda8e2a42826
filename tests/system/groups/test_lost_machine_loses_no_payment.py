"""One group pays another under load, while the leader of each is killed, stopped, paused, and loses its disk.

Clients ask any seat, and repeat at the next. Every fifth message is stored. Control: no fault.
"""

import asyncio
import time
from itertools import count, takewhile

from harness.bank import Bank, last_outcomes
from harness.gateways import start_network
from harness.groups import Group
from harness.payer import Payer, at_rate, for_each
from harness.setting import CONTROL, FULL
from harness.timing import Later
from harness.verdict import judge_faults

RATE, ROUNDS = (1000, 10) if FULL else (100, 1)


def harm(group, how):
    seat = group.leader()
    if how == "pause":
        seat.pause(1.5)
    else:
        {"kill": seat.kill, "stop": seat.stop, "empty": seat.lose_disk}[how]()
        time.sleep(0.7)
        seat.start()
    group.wait_until_whole()


async def pay_through_faults(ledger):
    bank = Bank(ledger, pause=0.005)
    alice, bob = Group("alice").found(), Group("bob", bank.port, ledger=ledger).found()
    alice.seats[0].warm(bob.seats)
    payers, slowest = [Payer(it, bob.seats) for it in alice.seats], [0.0]
    told = payers[1].told = payers[2].told = payers[0].told

    def faults():
        for how in ["kill", "stop", "pause", "empty"] * ROUNDS:
            for group in alice, bob:
                time.sleep(0.3)
                # Without a ledger, a POST that is open as its gateway is killed stays unknown.
                if not CONTROL and (ledger or group is alice or how in ("stop", "pause")):
                    harm(group, how)

    async def pay(key):
        began, is_stored = time.time(), int(key) % 5 == 0
        terms = {"deadline": began + 3600, "wait": "0"} if is_stored else {"deadline": began + 20}
        for turn in count(int(key)):
            if (await payers[turn % 3].post(key, **terms))[1]:
                break
            await asyncio.sleep(0.05)
        slowest[0] = max(slowest[0], time.time() - began)

    failing = Later(faults)
    tasks = await at_rate(RATE, takewhile(lambda _: failing.is_alive(), map(str, count())), pay)
    await asyncio.wait_for(asyncio.gather(*tasks.values()), 60)
    last = await for_each(tasks, lambda key: payers[int(key) % 3].get(key, wait=20))
    # A try whose own seat has failed with the leader is voided, as after a restart. A stored one goes on.
    others = {key: it for key, (_, it) in last.items() if it != "acknowledged"}
    lost = {key: it for key, it in others.items() if it != "not_sent" or int(key) % 5 == 0}
    flaws = [*bank.flaws(told), lost and f"{len(lost)} are lost or unknown, as {min(lost.items())}"]
    flaws += [len(others) > len(tasks) / 10 and f"{len(others)} of {len(tasks)} are not acknowledged"]
    return flaws, f"{len(tasks)} payments: {dict(last_outcomes(told))}; the slowest took {slowest[0]:.2f} s"


def test_lost_machine_loses_no_payment_with_a_ledger() -> None:
    start_network()
    judge_faults(*asyncio.run(pay_through_faults(ledger=True)))


def test_lost_machine_loses_no_payment_without_a_ledger() -> None:
    start_network()
    judge_faults(*asyncio.run(pay_through_faults(ledger=False)))
