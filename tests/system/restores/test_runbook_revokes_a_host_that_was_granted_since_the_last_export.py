"""The runbook "A host" revokes an address's present key, although the member's folder is from before that was granted.

Control: the bank exports between the grant and the restore.
"""

import shutil
from pathlib import Path

import pytest

from harness.clearing import house_bank_and_shop
from harness.commands import pki, tell
from harness.domains import SPREAD, Host
from harness.setting import CONTROL
from harness.timing import comes_true
from harness.verdict import Fault, judge, need


@pytest.mark.xfail(raises=Fault, reason="AD-2: a key that was granted since the last export is on record nowhere")
def test_runbook_revokes_a_host_that_was_granted_since_the_last_export() -> None:
    _, bank, shop, _ = house_bank_and_shop()
    first, till = bank.host("teller"), shop.host("till").recv()
    shutil.copytree("bank", "backup")
    shutil.rmtree("teller")
    teller = Host("teller", bank, first.ip)
    teller.must_pay(till)
    if CONTROL:
        bank.export()
    shutil.rmtree("bank")
    shutil.copytree("backup", "bank")
    pki("catch-up --net bank")
    for key in Path("bank/crypto/granted").glob(f"{teller.ip}-*.pub"):
        tell(f"host revoke {key} --net bank")
    need(comes_true(SPREAD, lambda: first.digest in shop.status()["revoked_keys"]), "the former key is not revoked")
    comes_true(SPREAD, lambda: teller.digest in shop.status()["revoked_keys"] and not teller.pays(till))
    judge(teller.pays(till, 10), "the stolen host pays after the runbook", "it is revoked")
