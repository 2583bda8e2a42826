"""A payment stays unknown though its ledger has a sound instance, which the name listed during the try.

As in RC-4, a name's dead instance is replaced. Before the try's deadline the BIC moves too. Control: it does not move.
"""

import time

from harness.applications import Application
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL
from harness.timing import Later
from harness.verdict import judge
from names.ledgers import Door, Ledger, move, republish
from names.named import NAME, publish


def check():
    ledger = Ledger()
    alice, (old, new) = Gateway("alice"), (Gateway("bob", Door(ledger), ledger=True) for _ in range(2))
    carol = Gateway("carol", Application())
    publish([old], alice)
    alice.warm(NAME)
    old.kill()
    post = Later(lambda: alice.post(NAME, "payment", timeout=15))
    time.sleep(2)
    republish(alice, [new])
    alice.warm(NAME)
    time.sleep(4)
    if not CONTROL:
        move(alice, "carol", carol)
    reply, outcome = post.result(), alice.void("payment", 20)
    return outcome == "unknown", f"the POST: {reply}; then a DELETE that may wait for 20 s: {outcome}"


def test_payment_settles_through_a_new_instance() -> None:
    start_network()
    judge(*check())
