"""Messages are stored for a name whose owner is down. The BIC moves, and the client POSTs each again, newest first, with a later deadline.
That must reach the new owner. Control: the client first waits for each old try to end."""

import time
from collections import Counter

from harness.applications import Application
from harness.commands import tessa
from harness.gateways import MEMBERS, Gateway, start_network
from harness.setting import CONTROL
from harness.timing import wait_for
from harness.verdict import judge, need
from names.named import NAME, publish
from names.stored import store, submit


def check():
    books = Application()
    bob, carol, alice = Gateway("bob", Application(), start=False), Gateway("carol", books), Gateway("alice")
    tessa("name", "publish", NAME.address, carol.address, "--ahead", "--net", "carol")
    publish([bob], alice)
    keys, deadline = [f"stored-{it}" for it in range(20)], time.time() + 86400
    for key in keys:
        store(alice, NAME, key, deadline)
    time.sleep(6)
    tessa(f"name give BANKDEFF {MEMBERS['carol']} --move --net core1")
    need(
        wait_for(lambda: alice.ask("GET", f"/v1/names/{NAME.address}").body.get("member") == MEMBERS["carol"], 20),
        "no move",
    )
    for key in keys * CONTROL:
        alice.outcome(key, wait=60)
    replies = [submit(alice, NAME, key, deadline + 3600) for key in keys[::-1]]
    wait_for(lambda: all(map(books.has, keys)), 10)
    arrived, outcomes = sum(map(books.has, keys)), Counter(map(alice.outcome, keys))
    return arrived < len(
        keys
    ), f"{arrived} of {len(keys)} reached the new owner: {dict(outcomes)}; the last POST got {replies[-1]}"


def test_later_deadline_after_a_move_goes_to_the_new_owner() -> None:
    start_network()
    judge(*check())
