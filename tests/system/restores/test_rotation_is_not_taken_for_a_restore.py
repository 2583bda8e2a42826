"""A routine rotation of the forwarding key (running.md) stops nothing when the replica that was reloaded first dies.

The router accepts both keys. Control: the same replica dies before it is reloaded.
"""

import time
from pathlib import Path

from harness.clearing import house_and_bank
from harness.commands import pki
from harness.setting import CONTROL
from harness.timing import comes_true
from harness.verdict import judge_faults, say


def test_rotation_outlasts_the_first_replica() -> None:
    house, bank, _ = house_and_bank(3)
    teller, till = bank.host("teller"), house.host("till").recv()
    teller.must_pay(till)
    pki("keys --replace forwarding --net bank")
    pki("export router --net bank --out bank-router")
    bank.signal("HUP", "router")
    time.sleep(1)
    if not CONTROL:
        pki("export replica --net bank --out bank-1")
        bank.signal("HUP", 1)
    time.sleep(3)
    teller.must_pay(till)
    bank.signal("KILL", 1)
    time.sleep(8)
    paid = teller.pays(till, 20)
    say(
        f"health: {bank.page('/health', 2)!r} {bank.page('/health', 3)!r}; router: {Path('bank-router.log').read_text()[-300:]}"
    )
    judge_faults([not paid and f"two of three replicas run, and no payment: {teller.said}"], "it pays on")


def test_router_that_keeps_the_previous_key_outlasts_a_replica() -> None:
    """Step 3 is done in the member's folder, and one replica gets an export before the router does. It then restarts."""
    house, bank, _ = house_and_bank(3)
    teller, till = bank.host("teller"), house.host("till").recv()
    teller.must_pay(till)
    pki("keys --replace forwarding --net bank")
    bank.reload()
    time.sleep(3)
    Path("bank/keys/master1.key").unlink()
    if not CONTROL:
        pki("export replica --net bank --out bank-1")
        bank.signal("HUP", 1)
    time.sleep(6)
    teller.must_pay(till)
    bank.stop(1)
    time.sleep(10)
    bank.start(1)
    paid = teller.pays(till, 10)
    say(f"router: {Path('bank-router.log').read_text()[-400:]}")
    judge_faults(
        [not bank.running["router"].is_running() and "the router has exited", not paid and teller.said], "it pays on"
    )


def test_router_restarts_while_the_only_reloaded_replica_is_down() -> None:
    """The same, but the router never hears that replica, and the others learn of its acts from the neighbour."""
    house, bank, _ = house_and_bank(3)
    teller, till = bank.host("teller"), house.host("till").recv()
    pki("keys --replace forwarding --net bank")
    bank.reload()
    teller.must_pay(till)
    Path("bank/keys/master1.key").unlink()
    if not CONTROL:
        pki("export replica --net bank --out bank-1")
        bank.signal("HUP", 1)
    time.sleep(3)
    bank.stop(1, 2, 3)
    bank.start(2, 3)
    teller.must_pay(till)
    bank.stop("router")
    bank.start("router")
    has_exited = comes_true(6, lambda: not bank.running["router"].is_running())
    judge_faults([has_exited and "the router has exited", not teller.pays(till, 20) and teller.said], "it pays on")
