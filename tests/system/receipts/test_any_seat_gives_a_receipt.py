"""A group pays a group. Each seat gives the receipt at once, whichever seat took the payment, and after both leaders die.

Control: no kill.
"""

import time
from itertools import product

from harness.applications import Application
from harness.gateways import start_network
from harness.groups import Group
from harness.setting import CONTROL
from harness.timing import wait, wait_for
from harness.verdict import judge_faults
from receipts.proofs import lacks, receipt


def pay(seat, to, key):
    """A seat that has no leader gives 507, and asks for a repeat."""
    wait(f"the payment {key}", lambda: seat.post(to, key, deadline=time.time() + 20).status == 200, 60)


def served(seat, key):
    return wait_for(lambda: (it := receipt(seat, key))[0] != 507 and it, 60, "a leader")


def test_any_seat_gives_a_receipt() -> None:
    start_network()
    alice, bob = Group("alice").found(), Group("bob", Application()).found()
    faults = []
    for number, (payer, payee) in enumerate(product(alice.seats, bob.seats)):
        pay(alice.seats[0], payee, f"key-{number}")
        faults += [lacks(f"key-{number}", served(payer, f"key-{number}"), key=f"key-{number}")]
    leaders = [alice.leader(), bob.leader()]
    survivors = [it for it in alice.seats if it not in leaders]
    pay(survivors[0], sorted(bob.seats, key=lambda it: it not in leaders), "last")
    for it in leaders * (not CONTROL):
        it.kill()
    faults += [lacks("after the kills", served(it, "last"), key="last") for it in survivors]
    judge_faults(faults, "all 11 verify")
