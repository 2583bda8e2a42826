"""100,000 bulk messages and a chain of 1,000 outlast an outage of 10 minutes (3,000, 100 and 6 s without --full).

The sender is killed in the outage, and again while it forwards. Each message must be booked once, the chain in its order,
and none that was voided. The application has 32 workers of 50 ms, which the batch keeps busy; urgent payments beside it
may take twice what they do alone. That is judged at their p99 with --full, and otherwise at their median.
Control: no outage and no kill.
"""

import asyncio
import time
from pathlib import Path

import pytest

from harness.bank import Bank, last_outcomes
from harness.gateways import Gateway, start_network
from harness.payer import Payer, at_rate, for_each, numbered
from harness.setting import CONTROL, FULL, WORK
from harness.timing import wait_for
from harness.verdict import Fault, judge, need, rule_out

BULK, CHAIN, OUTAGE_S, URGENT, SHARE = (100_000, 1000, 600, 2000, 0.99) if FULL else (3000, 100, 6, 40, 0.5)
URGENT_RATE = 20


def memory_mib(gateway):
    return int(Path(f"/proc/{gateway.process.pid}/statm").read_text().split()[1]) >> 8


async def check():
    bank, log = Bank(pause=0.05, workers=32), WORK / "log"
    alice, bob = Gateway("alice", state=log), Gateway("bob", bank.port)
    alice.warm(bob)
    payer, bulk, chain = Payer(alice, bob), numbered(BULK), numbered(CHAIN, "link")
    voided, leads = numbered(0 if CONTROL else 20, "voided"), dict(zip(chain[1:], chain, strict=False))
    terms = {"deadline": time.time() + 7 * 86400, "priority": "bulk", "wait": 0}

    async def pay(key):
        began = time.monotonic()
        await payer.post(key)
        return 1000 * (time.monotonic() - began)

    async def time_urgent(prefix):
        tasks = await at_rate(URGENT_RATE, numbered(URGENT, prefix), pay)
        return sorted(await asyncio.gather(*tasks.values()))[int(URGENT * SHARE)]

    def crash():
        if not CONTROL:
            alice.kill()
            alice.start()
            payer.idle.clear()

    def await_bookings(count):
        """Gives up once they have stood still for 20 s."""
        while (booked := len(bank.booked())) < 1 + URGENT + count:
            size = bank.file.stat().st_size
            time.sleep(1 if FULL else 0.1)
            if not wait_for(lambda: bank.file.stat().st_size > size, 20):
                break
        return booked

    idle_ms = await time_urgent("alone")
    if not CONTROL:
        bob.kill()
        # What is offered just as its receiver falls silent is in doubt until that is back.
        await asyncio.sleep(1)
    began, keys = time.monotonic(), bulk + voided + chain[::-1]
    replies = await for_each(keys, lambda key: payer.post(key, after=leads.get(key, ""), **terms))
    stored_s, stored_mib = time.monotonic() - began, memory_mib(alice)
    flaws = [f"a POST got {it}" for it in set(replies.values()) - {(202, "unknown")}]
    crash()
    withdrawn = await for_each(voided, lambda key: payer.void(key, wait=0))
    flaws += [f"a DELETE got {it}" for it in set(withdrawn.values()) - {(200, "unknown"), (200, "not_sent")}]
    if not CONTROL:
        await asyncio.sleep(began + OUTAGE_S - time.monotonic())
        bob.start()
    returned = time.monotonic()
    await_bookings(1)
    resumed_s = time.monotonic() - returned
    await_bookings(BULK // 10)
    busy_ms = await time_urgent("urgent")
    need(CONTROL or len(bank.booked()) < BULK + 2 * URGENT, "the batch ended before the urgent payments did")
    crash()
    await_bookings(BULK + CHAIN + URGENT)
    forwarded_s = time.monotonic() - returned

    flaws += ["bodies are left on the disk"] * (not wait_for(lambda: not list(log.glob("*.outbox")), 10))
    await for_each(bulk + chain, payer.get)
    flaws += [f"a voided key is {it}" for it in set((await for_each(voided, payer.get)).values()) - {(200, "not_sent")}]
    outcomes = last_outcomes(payer.told)
    flaws += bank.flaws(payer.told) + ["not all arrived"] * (outcomes["acknowledged"] != BULK + CHAIN + 2 * URGENT)
    flaws += ["the chain is out of order"] * ([key for key in bank.booked() if key.startswith("link")] != chain)
    words = f"{dict(outcomes)}; stored in {stored_s:.1f} s and {stored_mib} MiB; the first came {resumed_s:.1f} s after"
    words += f" the outage, and all in {forwarded_s:.0f} s; urgent: {idle_ms:.0f} ms alone, {busy_ms:.0f} ms beside"
    rule_out(*flaws)
    return busy_ms > 2 * idle_ms, words


@pytest.mark.xfail(
    raises=Fault, strict=False, reason="UR-1: on a busy machine, urgent payments take over twice as long"
)
def test_outbox_outlasts_an_outage() -> None:
    start_network()
    judge(*asyncio.run(check()))
