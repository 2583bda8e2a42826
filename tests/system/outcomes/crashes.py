"""Both gateways are killed, and lose power, under load: 50 times at 2,000 payments a second (6 at 300 without --full)."""

import asyncio
import random
import time
from itertools import count, takewhile

from harness.bank import Bank, last_outcomes
from harness.disks import Volume
from harness.gateways import Gateway, logged
from harness.payer import Payer, at_rate, for_each, numbered
from harness.setting import CONTROL, FULL
from harness.timing import Later
from harness.verdict import need

CRASHES, RATE = (50, 2000) if FULL else (6, 300)
SETTLES_S = 5


async def crash_under_load(ledger, per_request=1):
    """A check. A client with no reply repeats its request. With more than one in each, both ends use batches."""
    bank, dice = Bank(ledger, pause=0.005), random.Random(4)
    volumes = [Volume(1024 if FULL else 128) for _ in range(2)]
    alice = Gateway("alice", state=volumes[0].path / "log")
    bob = Gateway("bob", bank.port, state=volumes[1].path / "log", ledger=ledger, batches=per_request > 1)
    alice.warm(bob)
    payer, lives, receiver_crashes = Payer(alice, bob), {}, []

    def crash():
        for number in range(CRASHES):
            time.sleep(dice.uniform(0.5, 2))
            gateway, volume = ((alice, volumes[0]), (bob, volumes[1]))[number % 2]
            if not CONTROL:
                receiver_crashes.extend([time.time()] * (gateway is bob))
                gateway.kill()
                if number % 4 > 1:
                    volume.cut_power()
                gateway.start()
        return time.time()

    async def pay(key):
        lives[key] = time.time()
        while (await payer.post(key, deadline=lives[key] + 5))[1] is None:
            await payer.before_a_repeat()

    async def pay_batch(name):
        keys, began = numbered(per_request, name), time.time()
        lives.update(dict.fromkeys(keys, began))
        while keys := [key for key, it in (await payer.post_batch(keys, deadline=began + 5)).items() if it[1] is None]:
            await payer.before_a_repeat()

    crashing = Later(crash)
    keys = takewhile(lambda _: crashing.is_alive(), (f"payment-{n}" for n in count()))
    tasks = await at_rate(RATE / per_request, keys, pay_batch if per_request > 1 else pay)
    await asyncio.sleep(crashing.result() + SETTLES_S - time.time())
    still_open = {
        it["key"] for it in await asyncio.to_thread(logged, volumes[0].path / "log") if it["outcome"] == "unknown"
    }
    await asyncio.wait_for(asyncio.gather(*tasks.values()), 60)
    answers = await for_each(lives, payer.get)
    need(per_request == 1 or bank.largest_batch.value > 1, "the application got no batch of several")
    flaws = bank.flaws(payer.told)
    if lost := [key for key, (status, _) in answers.items() if status != 200]:
        flaws.append(f"{len(lost)} keys have no record, as {lost[0]}")
    if not ledger:
        # A POST that a crash left unanswered waits for the operator, who finds it in the receiver's record.
        handed = {it["key"] for it in logged(volumes[1].path / "log") if it["outcome"] == "unknown"}
        still_open -= {key for key in handed if any(0 <= at - lives[key] + 0.1 < 7 for at in receiver_crashes)}
    if still_open:
        flaws.append(f"{len(still_open)} are unknown {SETTLES_S} s after the last start, as {min(still_open)}")
    return bool(flaws), f"{CRASHES} crashes, {len(lives)} payments: {dict(last_outcomes(payer.told))}; flaws: {flaws}"
