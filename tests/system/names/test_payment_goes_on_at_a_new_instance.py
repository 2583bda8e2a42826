"""A payment stays with its name's dead instance until its deadline, though a sound one of the same ledger is listed.

The only instance dies as a payment with a timeout of 30 s sets off. The member publishes another in its place.
docs/names.md: the payment "goes on at the new ones". Control: the instance dies 3 s before the payment.
"""

import time

from harness.gateways import Gateway, start_network
from harness.setting import CONTROL
from harness.timing import Later
from harness.verdict import judge, need
from names.ledgers import Door, Ledger, republish
from names.named import NAME, publish


def check():
    ledger = Ledger()
    alice, (old, new) = Gateway("alice"), (Gateway("bob", Door(ledger), ledger=True) for _ in range(2))
    publish([old], alice)
    alice.warm(NAME)
    old.kill()
    time.sleep(3 * CONTROL)
    post = Later(lambda: alice.post(NAME, "payment", timeout=30))
    time.sleep(2)
    republish(alice, [new])
    known = time.time()
    need(alice.pay(NAME, "next").body["to"] == new.address, "the new instance should be paid")
    reply = post.result()
    words = f"{time.time() - known:.1f} s after the payer knew the new instance: {reply}"
    return reply.outcome != "acknowledged", words


def test_payment_goes_on_at_a_new_instance() -> None:
    start_network()
    judge(*check())
