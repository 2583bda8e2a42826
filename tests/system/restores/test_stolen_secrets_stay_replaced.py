"""A restore does not put stolen secrets back.

A router's secrets are stolen and replaced. The member's own folder is then restored from an earlier backup, and
exported to machines that have survived with the new secrets. Control: the backup is from after the replacement.
"""

import shutil
from pathlib import Path

from harness.clearing import house_bank_and_shop
from harness.commands import pki, tessa
from harness.setting import CONTROL
from harness.timing import comes_true
from harness.verdict import judge, need

NAMES = "master0.key", "internal.key"


def test_stolen_secrets_stay_replaced() -> None:
    _, bank, shop, _ = house_bank_and_shop()
    need(comes_true(30, lambda: bank.reaches(shop)), "no paths")
    shutil.copytree("bank", "before")
    stolen = {name: Path("bank-router/keys", name).read_text() for name in NAMES}
    pki("keys --replace forwarding,internal --net bank")
    bank.export()
    bank.stop()
    bank.start()
    need(comes_true(30, lambda: bank.reaches(shop)), "no paths after the replacement")
    shutil.copytree("bank", "after")

    shutil.rmtree("bank")
    shutil.copytree("after" if CONTROL else "before", "bank")
    pki("export router --net bank --out bank-router", check=False)
    pki("export replica --net bank --out bank-1", check=False)
    bank.stop()
    bank.start()
    need(comes_true(30, lambda: bank.reaches(shop)), "no paths after the restore")
    back = [name for name in NAMES if Path("bank-router/keys", name).read_text() == stolen[name]]
    doctor = tessa("doctor --net bank", check=False).stdout
    judge(
        back,
        f"the router runs on the stolen {back}; /health: {bank.page('/health')}; doctor: {doctor}",
        "the new secrets stay",
    )
