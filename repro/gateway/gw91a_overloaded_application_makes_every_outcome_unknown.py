"""An application books 200 payments a second (4 workers, 20 ms each), and is offered 300. A second instance is idle.

With 256 POSTs open, answers take 1.3 s. If the gateway hands payments over until their deadline, then once the queue
is 5 s long, each payment is booked and none is acknowledged.
Control: 150 a second are offered.
"""

import threading
import time
from collections import Counter

from harness import CONTROL, Application, Gateway, Later, main, need, sleep_until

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


def check():
    busy, idle = Application(Workers()), Application()
    alice, instances = Gateway("alice"), [Gateway("bob", busy), Gateway("bob", idle)]
    alice.pay(instances, "earlier")
    began, posts = time.time(), {}
    for n in range(RATE * SECONDS):
        sleep_until(began + n / RATE)
        posts[f"payment-{n}"] = Later(alice.post, instances, f"payment-{n}")
    need(time.time() < began + SECONDS + 1, "the client fell behind")
    last = {key: post.result().outcome for key, post in list(posts.items())[-RATE * JUDGED :]}
    time.sleep(2)
    outcomes, booked = Counter(last.values()), sum(it.key in last for it in busy.deliveries)
    words = f"in the last {JUDGED} s: {dict(outcomes)}; {booked} were booked, and the idle instance got {len(idle.deliveries)}"
    return outcomes["unknown"] > 0.05 * len(last), words


main(check)
