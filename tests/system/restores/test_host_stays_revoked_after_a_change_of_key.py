"""A host stays revoked after a restore, although its member's key was revoked while the member was down (O9, T8).

The bank revokes a host, and then loses its machines and its own folder. The house revokes the key that was on those
machines. The bank is restored. Control: the house revokes that key only after the restore.
"""

import shutil
import time

import pytest

from harness.clearing import house_bank_and_shop
from harness.commands import pki, tell
from harness.setting import CONTROL
from harness.timing import comes_true
from harness.verdict import judge, need


@pytest.mark.long
def test_host_stays_revoked_after_a_change_of_key() -> None:
    house, bank, shop, _ = house_bank_and_shop()
    teller, stolen, till = bank.host("teller"), bank.host("stolen"), shop.host("till").recv()
    stolen.must_pay(till)
    shutil.copytree("stolen", "loot")
    pki("pull --net bank")
    shutil.copytree("bank", "backup")
    stolen.revoke()
    stolen.must_not_pay(till)
    need(comes_true(8, lambda: stolen.digest in shop.status()["revoked_keys"]), "the shop has no revocation")

    key = pki("digests --net bank-1").stdout.split()[0]
    bank.stop()
    for folder in "bank", "bank-1", "bank-router":
        shutil.rmtree(folder)
    if not CONTROL:
        tell(f"revoke {bank.isd_as} {key} --net house")
    time.sleep(2)

    shutil.copytree("backup", "bank")
    bank.export()
    bank.start()
    need(comes_true(30, lambda: pki("pull --net bank", check=False).returncode == 0), "pull fails")
    need(comes_true(30, lambda: bank.reload() or bank.reaches(shop)), "the runbook's loop does not end")
    tell("pull --net bank")
    bank.reload()
    if CONTROL:
        bank.reload("--next")
        tell(f"revoke {bank.isd_as} {key} --net house")
    # Others keep the revoked key's chain for a minute.
    time.sleep(65)
    teller.must_pay(till)
    shutil.rmtree("stolen")
    shutil.copytree("loot", "stolen")
    judge(
        stolen.pays(till, 10),
        f"the revoked host pays again, and the bank says {bank.page('/health')}",
        f"the revoked host cannot pay: {stolen.said}",
    )
