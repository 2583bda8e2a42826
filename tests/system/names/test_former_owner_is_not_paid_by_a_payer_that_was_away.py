"""A payer that was away does not pay a BIC's former owner.

A BIC moves while the payer's replicas and gateway are down, and back while the gateway is paused. When they return,
whoever could tell them is slow for a second. No payment may go to the former owner. Control: the payer stays up.
"""

import time

from harness.applications import Application
from harness.commands import tessa
from harness.gateways import MEMBERS, Gateway, start_network
from harness.setting import CONTROL
from harness.timing import Later, wait_for
from harness.verdict import judge
from names.named import NAME, publish


def move(owner):
    tessa(f"name give BANKDEFF {MEMBERS[owner]} --move --net core1")
    time.sleep(4)


def test_former_owner_is_not_paid_by_a_payer_that_was_away() -> None:
    members = start_network()
    books = {name: Application() for name in ("bob", "carol")}
    bob, carol, alice, site = (
        Gateway("bob", books["bob"]),
        Gateway("carol", books["carol"]),
        Gateway("alice"),
        members["alice"],
    )
    tessa("name", "publish", NAME.address, carol.address, "--ahead", "--net", "carol")
    publish([bob], alice)
    alice.warm(NAME)
    alice.warm(carol)

    def signal(which, *names):
        for name in () if CONTROL else names:
            members[name].signal(which, *members[name].replicas)

    def is_misled(owner, *slow):
        shown, paying = Later(alice.ask, "GET", f"/v1/names/{NAME.address}"), Later(alice.post, NAME, owner)
        time.sleep(1)
        signal("CONT", *slow)
        paying.result()
        wait_for(lambda: alice.post(NAME, owner).status != 507, 20)
        return shown.result().body.get("member", MEMBERS[owner]) != MEMBERS[owner] or not books[owner].has(owner)

    time.sleep(2.5)  # Until the replicas have saved the names.
    if not CONTROL:
        alice.kill()
        site.stop(*site.replicas)
    move("carol")
    signal("STOP", "core1", "core2")
    if not CONTROL:
        site.start(*site.replicas)
        alice.start()
    faults = ["an outage"] * is_misled("carol", "core1", "core2")

    alice.signal("CONT" if CONTROL else "STOP")
    move("bob")
    signal("STOP", "alice")
    alice.signal("CONT")
    faults += ["a pause"] * is_misled("bob", "alice")
    judge(bool(faults), f"the former owner counts after {' and '.join(faults)}", "only the new owner is paid")
