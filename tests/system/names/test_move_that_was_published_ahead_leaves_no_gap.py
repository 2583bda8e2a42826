"""Both owners have published the name, and all is healthy. The BIC moves to and fro under steady payments.

The payer's lines take 40 ms each way, so the owners hear of a move before it does. Each payment must be acknowledged by
one of the two. Control: the BIC stays, and another moves.
"""

import time
from collections import Counter
from itertools import count
from pathlib import Path
from threading import Event

import pytest

from harness.applications import Application
from harness.commands import tessa
from harness.gateways import MEMBERS, Gateway
from harness.lab import ALICE, BOB, NORTH, SOUTH, Network
from harness.setting import CONTROL
from harness.timing import Later, tally
from harness.verdict import Fault, judge, need
from names.named import NAME, publish


@pytest.mark.xfail(raises=Fault, strict=False, reason="WN-1: a payment that sets off just as its BIC moves is not sent")
def test_move_that_was_published_ahead_leaves_no_gap() -> None:
    network = Network()
    for folder, member in {"core1": NORTH, "alice": ALICE, "bob": BOB, "carol": SOUTH}.items():
        MEMBERS[folder] = member
        Path(folder).symlink_to(network.net(member))
    for link in 1, 2:
        network.degrade(f"{ALICE}#{link}", "delay_ms: 40", hostile=False)
    his, hers = Application(), Application()
    alice, bob, carol = Gateway("alice"), Gateway("bob", his), Gateway("carol", hers)
    publish([bob], alice)
    tessa(f"name publish {NAME.address} {carol.address} --ahead --net carol")
    alice.warm(NAME)
    alice.warm(carol)
    time.sleep(3)
    numbers, posts, done = count(), [], Event()

    def pay():
        while not done.wait(0.01):
            posts.append(Later(alice.post, NAME, f"key-{next(numbers)}", b"pay 100", 20))

    payer = Later(pay)
    for owner in ["carol", "bob"] * 2:
        tessa(f"name give {'OTHRDEFF' if CONTROL else 'BANKDEFF'} {MEMBERS[owner]} --move --net core1")
        time.sleep(2)
    done.set()
    payer.result()
    failed = [it.result().body.get("reason") for it in posts if it.result().status != 200]
    booked = Counter(it.key for it in his.deliveries + hers.deliveries if it.whole_at)
    for number, reply in enumerate(it.result() for it in posts):
        allowed = {"acknowledged": [1], "not_sent": [0]}.get(reply.outcome, [0, 1])
        need((times := booked[f"key-{number}"]) in allowed, f"a payment that was booked {times} times is {reply}")
    need(2 * len(failed) < len(posts), f"it got much worse: {tally(failed)}")
    judge(failed, f"{len(failed)} of {len(posts)} payments failed in 4 moves: {tally(failed)}")
