"""An application has 64 workers. Each takes one request, and needs 100 ms for each message, so it can book 640 a second.

It is paid a client's batch of 100 each second, with the usual timeout of 5 s, which is 50 times what one message takes.
It has --deliver-batches-to, and decides a batch's messages in turn, as the Python example does. Nearly all must be
acknowledged. Control: --deliver-to.
"""

import threading
import time
from collections import Counter

import pytest

from harness.applications import Application, BatchApplication
from harness.gateways import Gateway, start_network
from harness.process import allow_many_files
from harness.setting import CONTROL
from harness.timing import Later
from harness.verdict import Fault, judge

WORKERS, EACH_S, BATCH, SECONDS = 64, 0.1, 100, 20


class Books(Application if CONTROL else BatchApplication):
    workers = threading.Semaphore(WORKERS)

    def serve(self, *request):
        with self.workers:
            super().serve(*request)


@pytest.mark.long
@pytest.mark.xfail(raises=Fault, strict=False, reason="BR-3: a batch's time is taken for each message's")
def test_application_with_idle_workers_gets_batches_of_payments() -> None:
    allow_many_files()
    start_network()
    books = Books(lambda _: time.sleep(EACH_S) or 200)
    alice, bob = Gateway("alice"), Gateway("bob", books, batches=not CONTROL)
    alice.warm(bob)
    posts = []
    for second in range(SECONDS):
        posts.append(Later(alice.post_batch, bob, {f"{second}-{it}": 5 for it in range(BATCH)}))
        time.sleep(1)
    told = Counter(outcome for it in posts for outcome in it.result().values())
    busy = len(books.deliveries) * EACH_S / SECONDS
    sizes = [len(it) for it in getattr(books, "batches", [])]
    words = f"told {dict(told)}, with {busy:.1f} of {WORKERS} workers busy; the batches had {sizes[:40]}"
    judge(told["acknowledged"] < 0.9 * BATCH * SECONDS, words)
