"""Payments recover from one stall of the application, although their clients repeat them.

It can book 200 a second, gets 140, and stalls for 8 s. After "unknown" or "not sent" its clients wait a second, and
send again with the same key and a later deadline. Control: the stall lasts 2 s.
"""

import asyncio
import json
import time
from collections import Counter

import pytest

from harness.applications import Application, Workers
from harness.gateways import Gateway, start_network
from harness.process import allow_many_files
from harness.setting import CONTROL
from harness.verdict import judge

RATE, STALL, SECONDS, JUDGED = 140, 2 if CONTROL else 8, 70, 10


async def pay(alice, bob, key, ends):
    while True:
        reader, writer = await asyncio.open_connection("127.0.0.1", alice.port)
        writer.write(alice.request(bob, key, deadline=time.time() + 5))
        await reader.readuntil(b"\r\n\r\n")
        outcome = json.loads(await reader.readline()).get("outcome")
        writer.close()
        ends.append((time.time(), outcome))
        if outcome == "acknowledged":
            return
        await asyncio.sleep(1)


async def run(alice, bob, workers):
    began, ends, payments = time.time(), [], []
    for n in range(RATE * SECONDS):
        await asyncio.sleep(began + n / RATE - time.time())
        if n == 2 * RATE:
            workers.free_at = [time.time() + STALL] * 4
        payments.append(asyncio.create_task(pay(alice, bob, f"payment-{n}", ends)))
    outcomes = Counter(outcome for at, outcome in ends if SECONDS - JUDGED < at - began <= SECONDS)
    words = f"{SECONDS - JUDGED - 2 - STALL} s after the stall, {JUDGED} s of replies were {dict(outcomes)}"
    unsettled = sum(not it.done() for it in payments)
    return outcomes["acknowledged"] < RATE * JUDGED / 2, f"{words}; {unsettled} payments are not settled"


@pytest.mark.long
def test_payments_recover_from_a_stalled_application() -> None:
    start_network()
    allow_many_files()
    workers = Workers()
    alice, bob = Gateway("alice"), Gateway("bob", Application(workers))
    alice.pay(bob, "earlier")
    judge(*asyncio.run(run(alice, bob, workers)))
