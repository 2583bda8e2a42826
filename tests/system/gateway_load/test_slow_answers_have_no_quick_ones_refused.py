"""Requests that are open for long are not taken for a queue.

An application with a worker for each payment answers two in three at once, and the third, first, after 3 s. It is
offered 100 a second with a timeout of 1 s, and at most a tenth may be refused. Control: the timeout is 5 s.
"""

import time
from collections import Counter

from harness.applications import Application
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL
from harness.timing import Later, sleep_until_wall
from harness.verdict import judge

RATE, SECONDS, TIMEOUT = 100, 6, 5 if CONTROL else 1


def book(delivery):
    time.sleep(3 if int(delivery.key.partition("-")[2]) % 3 == 0 else 0)
    return 204


def test_slow_answers_have_no_quick_ones_refused() -> None:
    start_network()
    alice, bob = Gateway("alice"), Gateway("bob", Application(book))
    # Another receiver, so that there are paths and this one has yet to answer.
    alice.warm(Gateway("bob", Application()))
    began, posts = time.time(), []
    for n in range(RATE * SECONDS):
        sleep_until_wall(began + n / RATE)
        posts.append(Later(alice.post, bob, f"payment-{n}", timeout=TIMEOUT))
    outcomes = Counter(it.result().outcome for it in posts)
    judge(outcomes["not_sent"] > len(posts) / 10, f"of {len(posts)}: {dict(outcomes)}")
