"""A host stays revoked when its member's key is revoked before the replicas have the next one.

The next key has signed the host's grant too. Control: the replicas have the next key first.
"""

import shutil
import time

import pytest

from harness.clearing import house_bank_and_shop
from harness.commands import pki, tell
from harness.setting import CONTROL
from harness.verdict import judge, say


@pytest.mark.long
def test_outlasts_the_revocation_of_the_members_key() -> None:
    _, bank, _, _ = house_bank_and_shop()
    teller, stolen, till = bank.host("teller"), bank.host("stolen"), bank.host("till").recv()
    stolen.must_pay(till)
    shutil.copytree("stolen", "loot")
    stolen.revoke()
    stolen.must_not_pay(till)

    key = pki("digests --net bank-1").stdout.split()[0]
    if CONTROL:
        bank.reload("--next")
    tell(f"revoke {bank.isd_as} {key} --net house")
    paid = []
    for pause, when in (8, "after 8 s"), (60, "after 70 s"), (0, "after the payee's restart"):
        time.sleep(pause)
        if not pause:
            till.stop()
            till.recv()
        shutil.rmtree("stolen")
        shutil.copytree("loot", "stolen")
        paid += [when] * stolen.pays(till, 3)
        say(f"{when}: {stolen.said}; an honest host: {teller.pay(till)}")
    judge(paid, f"the revoked host pays {paid}; the bank says: {bank.page('/health')}", "the revoked host cannot pay")
