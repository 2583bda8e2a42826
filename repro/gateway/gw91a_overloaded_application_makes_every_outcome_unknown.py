"""An application books 200 payments a second (4 workers, 20 ms each), and is offered 300. A second instance is idle.

With 256 POSTs open, answers take 1.3 s. If the gateway hands payments over until their deadline, then once the queue
is 5 s long, each payment is booked and none is acknowledged.
Control: 150 a second are offered.
"""

import asyncio
import threading
import time
from collections import Counter

from harness import CONTROL, Application, Gateway, main, need, sleep_until
from payer import Payer, at_rate, numbered

RATE, SECONDS, JUDGED = 150 if CONTROL else 300, 20, 6


class Workers:
    """Four workers that take payments in the order of arrival."""

    def __init__(self):
        self.lock, self.free_at = threading.Lock(), [0.0] * 4

    def __call__(self, delivery):
        with self.lock:
            done = max(self.free_at.pop(0), time.time()) + 0.02
            self.free_at.append(done)
        sleep_until(done)
        return 204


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


main(lambda: asyncio.run(check()))
