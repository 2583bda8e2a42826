"""A restore does not undo an unenrolment.

The house unenrols the shop. Its own folder is then restored from an earlier backup, and exported to its running CA.
Control: the backup is from afterwards.
"""

import shutil
from pathlib import Path

from harness.clearing import house_bank_and_shop
from harness.commands import pki, tell
from harness.setting import CONTROL
from harness.timing import comes_true
from harness.verdict import judge, need


def test_unenrolment_stays() -> None:
    house, bank, shop, _ = house_bank_and_shop()

    def is_enrolled() -> bool:
        return shop.isd_as in Path("house-1/crypto/ca/register.json").read_text()

    need(comes_true(30, lambda: house.reaches(bank)), "no paths")
    shutil.copytree("house", "before")
    tell(f"unenrol {shop.isd_as} --net house")
    house.reload()
    need(not is_enrolled(), "the shop is still enrolled")
    shutil.copytree("house", "after")

    shutil.rmtree("house")
    shutil.copytree("after" if CONTROL else "before", "house")
    pki("export ca --net house --out house-1", check=False)
    house.stop()
    house.start()
    need(comes_true(30, lambda: pki("pull --net house", check=False).returncode == 0), "pull fails")
    pki("export ca --net house --out house-1", check=False)
    house.signal("HUP")
    need(comes_true(30, lambda: house.reaches(bank)), "no paths after the restore")
    judge(is_enrolled(), f"the CA has the shop enrolled again; /health: {house.page('/health')}", "it stays unenrolled")
