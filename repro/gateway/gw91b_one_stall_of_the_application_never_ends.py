"""An application that can book 200 payments a second gets 140. It stalls once, for 8 s.

After "unknown" or "not sent" its clients send again with the same key and a later deadline, here after a second.
If the repeats keep the gateway's queue at 5 s, every answer is too late (GW-91a), and that makes more repeats.
Control: the stall lasts 2 s.
"""

import asyncio
import json
import resource
import threading
import time
from collections import Counter

from harness import CONTROL, Application, Gateway, main, sleep_until

RATE, STALL, SECONDS, JUDGED = 140, 2 if CONTROL else 8, 70, 10


class Workers:
    """Four workers that take payments in the order of arrival, 20 ms each."""

    def __init__(self):
        self.lock, self.free_at = threading.Lock(), [0.0] * 4

    def __call__(self, delivery):
        with self.lock:
            done = max(self.free_at.pop(0), time.time()) + 0.02
            self.free_at.append(done)
        sleep_until(done)
        return 204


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
    outcomes = Counter(outcome for at, outcome in ends if at > began + SECONDS - JUDGED)
    words = f"{SECONDS - JUDGED - 2 - STALL} s after the stall, {JUDGED} s of replies were {dict(outcomes)}"
    unsettled = sum(not it.done() for it in payments)
    return outcomes["acknowledged"] < RATE * JUDGED / 2, f"{words}; {unsettled} payments are not settled"


def check():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    workers = Workers()
    alice, bob = Gateway("alice"), Gateway("bob", Application(workers))
    alice.pay(bob, "earlier")
    return asyncio.run(run(alice, bob, workers))


main(check)
