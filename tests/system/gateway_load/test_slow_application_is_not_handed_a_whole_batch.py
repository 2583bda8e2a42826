"""A slow application is handed only the part of a batch that it can answer in time.

It has 2 workers, and takes 1 s for a payment. After a few that come singly, it is offered 100 at once. It can answer
about 10, so the rest must be "not sent". Control: it has a worker for each.
"""

import threading
import time
from collections import Counter

from harness.applications import Application
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL
from harness.timing import Later
from harness.verdict import judge

BATCH = 100
workers = threading.Semaphore(BATCH if CONTROL else 2)


def book(delivery):
    with workers:
        time.sleep(1)
    return 204


def test_slow_application_is_not_handed_a_whole_batch() -> None:
    start_network()
    alice, bob = Gateway("alice"), Gateway("bob", Application(book))
    for _ in range(3):
        alice.warm(bob)
    posts = [Later(alice.post, bob, f"payment-{n}") for n in range(BATCH)]
    outcomes = Counter(it.result().outcome for it in posts)
    judge(outcomes["unknown"] > BATCH / 10, f"of a batch of {BATCH}: {dict(outcomes)}")
