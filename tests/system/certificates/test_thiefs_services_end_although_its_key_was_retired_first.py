"""What a thief has published ends with the stolen key, although the member had moved to its next key before it knew.

Control: the key is revoked while it is in use.
"""

import shutil
import time

from harness.clearing import house_and_bank
from harness.commands import pki, tell, tessa
from harness.domains import SPREAD
from harness.setting import CONTROL
from harness.timing import comes_true
from harness.verdict import fault, judge, need


def test_thiefs_services_end_although_its_key_was_retired_first() -> None:
    house, bank, _ = house_and_bank()
    need(comes_true(30, lambda: bank.reaches(house)), "no paths")

    def shown(name: str = "payments@BANKDEFF") -> str:
        return tessa(f"name show {name} --net bank", check=False).stdout

    tessa(f"name give BANKDEFF {bank.isd_as} --net house")
    need(comes_true(30, lambda: bank.isd_as in shown("BANKDEFF")), "the bank has not heard of its BIC")
    tessa(f"name publish payments@BANKDEFF {bank.isd_as},10.0.0.7:31000/0 --net bank")
    tessa(f"name publish cards@BANKDEFF {bank.isd_as},10.0.0.9:31000/0 --net bank")
    shutil.copytree("bank-1", "stolen", ignore=shutil.ignore_patterns("data"))
    key = pki("digests --net stolen").stdout.split()[0]
    tessa(f"name publish payments@BANKDEFF {bank.isd_as},10.6.6.6:31000/0 --net stolen")
    bank.reload("--next")
    # Certificates are dated in whole seconds.
    time.sleep(1.5)
    tell(f"revoke {bank.isd_as} {key} --net house" if CONTROL else f"retire {bank.isd_as} --net house")
    house.reload()
    need(comes_true(30, lambda: bank.export() or key not in pki("digests --net bank-1").stdout), "it has not moved")
    time.sleep(SPREAD)
    tell(f"revoke {bank.isd_as} {key} --net house")
    if not comes_true(SPREAD, lambda: "10.0.0.9" in shown("cards@BANKDEFF") and "not known to publish" in shown()):
        fault(f"the thief's service: {shown()}; the other: {shown('cards@BANKDEFF')}")
    tessa(f"name publish payments@BANKDEFF {bank.isd_as},10.0.0.7:31000/0 --net bank")
    judge("10.0.0.7" not in shown(), f"it cannot be published again: {shown()}", "the bank's own is back")
