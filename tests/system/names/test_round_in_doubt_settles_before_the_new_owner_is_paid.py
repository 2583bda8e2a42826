"""Two stored messages are in doubt at a dead owner, whose ledger has booked one of them. The BIC moves, each is posted again
with a later deadline, and the payer is killed and started.

The new owner must get neither until the former one is back, and then only the one that was not booked.
"""

import time
from threading import Event

from harness.applications import Application
from harness.gateways import Gateway, start_network
from harness.timing import wait
from harness.verdict import judge, need
from names.ledgers import Door, Ledger, move
from names.named import NAME, publish
from names.stored import store


class Choosy(Ledger):
    """It sees the POST of one key, and does not book it."""

    def decide(self, is_post, key, deadline):
        return "open" if is_post and key == "lost" else super().decide(is_post, key, deadline)


def test_round_in_doubt_settles_before_the_new_owner_is_paid() -> None:
    def status(delivery):
        if delivery.is_post and delivery.key in keys:
            seen.add(delivery.key)
            killed.wait()
        return 200

    start_network()
    keys, seen, killed, books = ["booked", "lost"], set(), Event(), Application()
    alice, carol = Gateway("alice"), Gateway("carol", books)
    bob = Gateway("bob", Door(Choosy(), status), ledger=True)
    publish([bob], alice)
    alice.warm(NAME)
    for key in keys:
        store(alice, NAME, key, time.time() + 3600)
    wait("both offers", lambda: len(seen) == 2, 40)
    bob.kill()
    killed.set()

    move(alice, "carol", carol)
    for key in keys:
        store(alice, NAME, key, time.time() + 7200)
    alice.kill()
    alice.start()
    wait("the name", lambda: alice.ask("GET", f"/v1/names/{NAME.address}").status == 200)
    alice.warm(NAME)
    early = [key for key in keys if alice.outcome(key, 1) != "unknown" or books.has(key)]
    need(not early, f"{early} did not wait for the former owner")

    bob.start()
    outcomes = [(alice.outcome(key, 60), bool(books.has(key))) for key in keys]
    judge(outcomes != [("acknowledged", False), ("acknowledged", True)], f"with whether carol has it: {outcomes}")
