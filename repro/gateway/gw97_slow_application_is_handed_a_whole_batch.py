"""An application with 2 workers takes 1 s for a payment. After a few that come singly, it is offered 100 at once.

It can answer about 10 in time, so the rest should be "not sent". A gateway that trusts a slow application to have
workers hands it all, and they are unknown until it has worked them off.
Control: it has a worker for each.
"""

import threading
import time
from collections import Counter

from harness import CONTROL, Application, Gateway, Later, main

BATCH = 100
workers = threading.Semaphore(BATCH if CONTROL else 2)


def book(delivery):
    with workers:
        time.sleep(1)
    return 204


def check():
    alice, bob = Gateway("alice"), Gateway("bob", Application(book))
    for _ in range(3):
        alice.warm(bob)
    posts = [Later(alice.post, bob, f"payment-{n}") for n in range(BATCH)]
    outcomes = Counter(it.result().outcome for it in posts)
    return outcomes["unknown"] > BATCH / 10, f"of a batch of {BATCH}: {dict(outcomes)}"


main(check)
