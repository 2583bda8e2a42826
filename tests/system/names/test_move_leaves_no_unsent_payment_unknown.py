"""A BIC's owner has been stopped for 3 s when payments to its name are posted, so none can leave. Then the BIC moves.

Each must end as `not_sent`, so that it can be paid to the new owner. Control: the BIC stays.
"""

import time
from collections import Counter

from harness.applications import Application
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL
from harness.timing import wait_for
from harness.verdict import judge, say
from names.ledgers import move
from names.named import NAME, publish
from names.stored import submit


def test_move_leaves_no_unsent_payment_unknown() -> None:
    start_network()
    alice, bob, carol = Gateway("alice"), Gateway("bob", Application()), Gateway("carol", Application())
    publish([bob], alice)
    alice.warm(NAME)
    bob.kill()
    time.sleep(3)
    keys, deadline = [f"payment-{it}" for it in range(20)], time.time() + 15
    for key in keys:
        submit(alice, NAME, key, deadline)
    if not CONTROL:
        move(alice, "carol", carol)
    wait_for(lambda: "unknown" not in map(alice.outcome, keys), 30)
    outcomes = Counter(map(alice.outcome, keys))
    say(alice.ask("GET", f"/v1/messages/{keys[0]}").body)
    say(f"a repeat: {alice.post(NAME, keys[0], deadline=time.time() + 2)}; DELETE: {alice.void(keys[1], 2)}")
    judge(outcomes["unknown"], f"15 s after their deadline: {dict(outcomes)}", f"{dict(outcomes)}")
