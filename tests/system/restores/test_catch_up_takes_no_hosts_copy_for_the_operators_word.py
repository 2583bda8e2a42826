"""A thief's revocation of a host ends with the stolen key, also if `catch-up` has read a host's copy of it.

A host runs from the router's folder, and saves there what the network tells it. Control: it has a folder of its own.
"""

import time

from harness.clearing import house_and_bank
from harness.commands import tell
from harness.domains import SPREAD
from harness.setting import CONTROL
from harness.verdict import judge
from restores.runbooks import answer_a_stolen_replica, copy


def test_catch_up_takes_no_hosts_copy_for_the_operators_word() -> None:
    house, bank, _ = house_and_bank()
    teller, till = bank.host("teller"), house.host("till").recv()
    beside = bank.host("beside" if CONTROL else "bank-router").gateway()
    teller.must_pay(till)
    beside.must_pay(till)
    copy("bank-1", "stolen")
    tell("host revoke teller.pub --force --net stolen")
    time.sleep(SPREAD)
    tell("catch-up --net bank")

    answer_a_stolen_replica(bank, house)
    beside.must_pay(till)
    judge(not teller.pays(till, 15), f"the honest host stays revoked: {teller.said}", "the honest host pays again")
