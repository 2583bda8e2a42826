"""The runbook "A host" revokes an address's present key, although the member's folder is from before that was granted.

Control: the bank exports between the grant and the restore.
"""

import shutil

from harness.clearing import house_bank_and_shop
from harness.commands import pki, tell
from harness.domains import SPREAD, Host
from harness.setting import CONTROL
from harness.timing import comes_true
from harness.verdict import judge, need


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
    tell(f"host revoke --ip {teller.ip} --net bank")
    need(comes_true(SPREAD, lambda: first.digest in shop.status()["revoked_keys"]), "the former key is not revoked")
    comes_true(SPREAD, lambda: not teller.pays(till))
    paid = teller.pays(till, 10)
    for out in "teller", "empty":
        timer = pki(f"host grant teller.pub --ip {teller.ip} --net bank --out {out}", check=False)
        need(timer.returncode == 2 and "--successor" in timer.stdout, f"a timer grants it again: {timer.stdout}")
    teller.name = "heir"
    pki("host key --net heir --out heir.pub")
    pki(f"host grant heir.pub --ip {teller.ip} --successor --net bank --out heir")
    teller.grant()
    teller.must_pay(till)
    judge(paid, "the stolen host pays after the runbook", "it is revoked")
