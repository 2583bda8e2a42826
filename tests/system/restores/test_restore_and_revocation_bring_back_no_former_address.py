"""A service that has moved stays moved, when the member's folder is restored and its key is later revoked.

The move needs no export, and has none. The restore follows the runbook, whose `pull` fetches the present list.
Control: no restore.
"""

import time

from harness.clearing import house_and_bank
from harness.commands import tell
from harness.domains import SPREAD
from harness.setting import CONTROL
from harness.verdict import judge
from restores.runbooks import answer_a_stolen_replica, copy, give_bic, is_paid_by_name, publish


def test_restore_and_revocation_bring_back_no_former_address() -> None:
    house, bank, _ = house_and_bank()
    former, present, payer = bank.host("former").recv(), bank.host("present").recv(), house.host("payer")
    payer.must_pay(former)
    give_bic(bank)
    publish(former)
    copy("bank", "backup")
    publish(present)
    if not CONTROL:
        copy("backup", "bank")
    tell("catch-up --net bank")
    tell("pull --net bank")
    bank.reload()

    answer_a_stolen_replica(bank, house)
    payer.must_pay(former)
    time.sleep(SPREAD)
    judge(is_paid_by_name(payer, former), f"the former address is paid; /health: {bank.page('/health')}", "it is not")
