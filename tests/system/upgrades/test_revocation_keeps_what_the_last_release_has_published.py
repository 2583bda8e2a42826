"""A service stays where the last release has moved it from the member's own folder, when the key is later revoked.

That release leaves `names/own-services.said` as it was, so the test puts the file back. Control: it does not.
"""

import time
from pathlib import Path

from harness.clearing import house_and_bank
from harness.domains import SPREAD
from harness.setting import CONTROL
from harness.verdict import judge
from restores.runbooks import answer_a_stolen_replica, give_bic, is_paid_by_name, publish


def test_revocation_keeps_what_the_last_release_has_published() -> None:
    house, bank, _ = house_and_bank()
    former, present, payer = bank.host("former").recv(), bank.host("present").recv(), house.host("payer")
    payer.must_pay(former)
    give_bic(bank)
    publish(former)
    said = Path("bank/names/own-services.said")
    before = said.read_text()
    publish(present)
    if not CONTROL:
        said.write_text(before)
    bank.reload()

    answer_a_stolen_replica(bank, house)
    payer.must_pay(former)
    time.sleep(SPREAD)
    judge(is_paid_by_name(payer, former), f"the former address is paid; /health: {bank.page('/health')}", "it is not")
