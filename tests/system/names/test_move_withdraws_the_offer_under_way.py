"""A BIC's former owner is paid 20 s after the payer's gateway has shown the new one.

The owner's links are cut as a payment sets off. The BIC moves, and the payer's gateway shows that. The links return
20 s later. docs/names.md: the payment "is offered no more". Control: the links are cut 3 s before the payment.
"""

import time

from harness.applications import Application
from harness.domains import cut
from harness.firewall import heal
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL
from harness.timing import Later
from harness.verdict import judge, need
from names.ledgers import move
from names.named import NAME, publish


def check():
    former = Application()
    alice, bob, carol = Gateway("alice"), Gateway("bob", former), Gateway("carol", Application())
    publish([bob], alice)
    alice.warm(NAME)
    cut(4)
    alice.warm(NAME)
    cut(5)
    time.sleep(3 * CONTROL)
    post = Later(lambda: alice.post(NAME, "payment", timeout=55))
    time.sleep(1)
    move(alice, "carol", carol)
    known = time.time()
    need(alice.pay(NAME, "next").body["to"] == carol.address, "the new owner should be paid")
    time.sleep(20)
    need(not former.got("payment"), "it got through before the cut")
    heal()
    reply, got = post.result(), former.got("payment")
    if got:
        return True, f"the former owner first got it {got.at - known:.0f} s after the payer knew of the move: {reply}"
    return False, f"the former owner never got it: {reply}"


def test_move_withdraws_the_offer_under_way() -> None:
    start_network()
    judge(*check())
