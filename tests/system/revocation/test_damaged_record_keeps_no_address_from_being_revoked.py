"""The runbook for a host revokes it, although the record of a former key at its address is an empty file.

Control: there is no such file.
"""

from pathlib import Path

from harness.clearing import house_bank_and_shop
from harness.commands import tell
from harness.domains import SPREAD
from harness.setting import CONTROL
from harness.timing import comes_true
from harness.verdict import judge


def test_damaged_record_keeps_no_address_from_being_revoked() -> None:
    _, bank, shop, _ = house_bank_and_shop()
    teller, till = bank.host("teller"), shop.host("till").recv()
    teller.must_pay(till)
    if not CONTROL:
        Path(f"bank/crypto/granted/{teller.ip}-00000000.pub").touch()
    tell(f"host revoke --ip {teller.ip} --force --net bank", check=False)
    comes_true(SPREAD, lambda: not teller.pays(till))
    judge(teller.pays(till, 8), "the host pays on", "it is revoked")
