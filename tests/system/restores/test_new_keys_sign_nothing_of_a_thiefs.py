"""After the runbook "A member's own folder", what the thief has published or revoked has ended.

The bank stops its router and replica while it waits for the house to approve its new keys.
Control: they run until the runbook restarts them.
"""

import time
from pathlib import Path

from harness.clearing import house_and_bank
from harness.commands import tell
from harness.domains import SPREAD
from harness.setting import CONTROL
from harness.verdict import judge_faults
from restores.runbooks import answer_a_stolen_folder, copy, give_bic, is_paid_by_name, publish


def test_new_keys_sign_nothing_of_a_thiefs() -> None:
    house, bank, _ = house_and_bank()
    right, wrong, payer = bank.host("right"), bank.host("wrong").recv(), house.host("payer")
    payer.must_pay(wrong)
    give_bic(bank)
    publish(right)
    copy("bank", "stolen")
    publish(wrong, "stolen")
    tell("host revoke right.pub --net stolen")

    answer_a_stolen_folder(bank, house, lambda: CONTROL or bank.stop())
    wrong.stop()
    wrong.grant()
    payer.must_pay(wrong.recv())
    time.sleep(SPREAD)
    granted = right.grant(check=False).stdout
    if "if it was their thief, remove" in granted:
        Path(granted.split()[-1]).unlink()
        granted = right.grant(check=False).stdout
    faults = [
        is_paid_by_name(payer, wrong) and f"the thief's choice of address is paid; /health: {bank.page('/health')}",
        "may run a host" not in granted and f"the honest host gets no grant: {granted}",
    ]
    judge_faults(faults, "the thief's word has ended")
