"""A repeat that reaches another gateway of the payer's member, as behind a load balancer, is safe with default options.

The repeats name no log, which must not make them payments of the second gateway's (DS-1). Control: they name the first's.
"""

import time
from uuid import uuid4

from harness.applications import Application
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL, WORK
from harness.timing import wait
from harness.verdict import judge, need
from names.named import NAME, publish


def payers():
    """The one that gets the repeats has the member's oldest log, so nothing tells it that there may be another."""
    second, first = (Gateway("alice", state=WORK / it) for it in ("second", "first"))
    return first, second


def repeat(first, second, to, key, deadline):
    headers = {"Idempotency-Key": key, "Content-Length": "0"} | (first.log_header() if CONTROL else {})
    return second.ask("POST", second.target(to, deadline=deadline), headers, names_log=False)


def test_no_key_is_booked_twice() -> None:
    """The name has two instances before one application, which keeps no ledger."""
    start_network()
    books = Application()
    instances = [Gateway("bob", books, state=WORK / it) for it in ("one", "two")]
    first, second = payers()
    publish(instances, first)
    for payer in first, second:
        reached = set()
        wait("both instances", lambda: reached.add(payer.pay(NAME, uuid4().hex).body["to"]) or len(reached) == 2, 30)
    keys, deadline = [f"k{it}" for it in range(20)], time.time() + 50
    for key in keys:
        first.pay(NAME, key, body=b"", deadline=deadline)
    told = [repeat(first, second, NAME, key, deadline).status for key in keys[::2] + keys[1::2]]
    twice = [key for key in keys if sum(it.key == key for it in books.deliveries) > 1]
    judge(twice, f"{len(twice)} of {len(keys)} keys were booked twice; the repeats got {sorted(set(told))}")


def test_no_booked_key_is_not_sent() -> None:
    """The receiver keeps its one gateway, which stops between the payment and its repeat."""
    start_network()
    books = Application()
    bob = Gateway("bob", books)
    first, second = payers()
    for payer in first, second:
        payer.warm(bob)
    deadline = time.time() + 8
    first.pay(bob, "k", body=b"", deadline=deadline)
    need(books.has("k"), "it was not booked")
    bob.stop()
    reply = repeat(first, second, bob, "k", deadline)
    judge(reply.outcome == "not_sent", f"the key is booked, and its repeat got {reply}")
