"""A host stays revoked after a restore from an earlier backup.

The bank backs up, revokes a host, loses its folders, and restores and pulls as the runbook says. `host grant` must
refuse the revoked key, and the host must stay out once the bank's signing key is revoked in its turn. Control: the
backup is made after the revocation.
"""

import shutil
import time

from harness.clearing import house_and_bank
from harness.commands import pki, tell
from harness.domains import SPREAD
from harness.setting import CONTROL
from harness.timing import comes_true
from harness.verdict import judge, need, say


def test_host_stays_revoked() -> None:
    house, bank, _ = house_and_bank()
    till, stolen, honest = house.host("till").recv(), bank.host("stolen"), bank.host("honest")
    stolen.must_pay(till)

    def back_up():
        pki("pull --net bank")
        shutil.copytree("bank", "backup")

    if not CONTROL:
        back_up()
    stolen.revoke()
    stolen.must_not_pay(till)
    if CONTROL:
        back_up()

    bank.stop()
    for folder in ("bank", "bank-router", "bank-1"):
        shutil.rmtree(folder)
    shutil.copytree("backup", "bank")
    bank.export()
    bank.start()
    need(comes_true(45, lambda: bank.reaches(house)), "the restored bank has no path")
    tell("pull --net bank")
    bank.reload()
    honest.must_pay(till)
    stolen.must_not_pay(till)
    granted = tell(f"host grant stolen.pub --ip {stolen.ip} --net bank --out spare", check=False).returncode == 0

    # The signing key's part of the runbook "A replica".
    key = pki("digests --net bank-1").stdout.split()[0]
    bank.reload("--next")
    time.sleep(1)
    tell(f"revoke {bank.isd_as} {key} --net house")
    time.sleep(2)
    honest.must_pay(till)
    till.stop()
    till.recv()
    honest.must_pay(till)
    paid = stolen.pays(till, SPREAD)
    say(f"the revoked host last heard: {stolen.said}")
    judge(
        paid or granted,
        f"after restore and pull, `host grant` {'serves' if granted else 'refuses'} the revoked key; after the bank's "
        f"next change of keys the revoked host's payment is {'acknowledged' if paid else 'refused'}",
        "the host stayed revoked",
    )
