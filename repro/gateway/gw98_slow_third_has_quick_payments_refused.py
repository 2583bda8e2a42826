"""An application with a worker for each payment answers two in three at once, and the third, first, after 3 s.

It is offered 100 a second with a timeout of 1 s. A gateway that takes the open requests for a queue refuses payments
that would have been answered at once.
Control: the timeout is 5 s.
"""

import time
from collections import Counter

from harness import CONTROL, Application, Gateway, Later, main, sleep_until

RATE, SECONDS, TIMEOUT = 100, 6, 5 if CONTROL else 1


def book(delivery):
    time.sleep(3 if int(delivery.key.partition("-")[2]) % 3 == 0 else 0)
    return 204


def check():
    alice, bob = Gateway("alice"), Gateway("bob", Application(book))
    # Another receiver, so that there are paths and this one has yet to answer.
    alice.warm(Gateway("bob", Application()))
    began, posts = time.time(), []
    for n in range(RATE * SECONDS):
        sleep_until(began + n / RATE)
        posts.append(Later(alice.post, bob, f"payment-{n}", timeout=TIMEOUT))
    outcomes = Counter(it.result().outcome for it in posts)
    return outcomes["not_sent"] > len(posts) / 10, f"of {len(posts)}: {dict(outcomes)}"


main(check)
