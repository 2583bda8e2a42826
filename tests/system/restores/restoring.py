"""A member that loses everything, and is restored from a backup that is from before a trust reset."""

import shutil

from harness.clearing import house_bank_and_shop
from harness.commands import pki, tell
from harness.joining import ceremony
from harness.setting import CONTROL
from harness.timing import comes_true
from harness.verdict import judge, need


def restore_after_a_trust_reset(neighbour_restarts: bool) -> None:
    """Takes no step but one that a refusal names, and judges whether a ban under the new base is kept."""
    house, bank, shop, _ = house_bank_and_shop()
    need(comes_true(30, lambda: bank.reaches(shop)), "no paths")
    shutil.copytree("bank", "before")
    pki(f"cert {house.isd_as} sensitive regular root --net house --out new.crt")
    base = ceremony("B2", [house], f"new.crt --cores {house.isd_as} --base 2")
    for member in house, bank, shop:
        pki(f"trc publish {base} --reset --net {member.name}")
        member.reload()
    need(comes_true(30, lambda: bank.has_trc("ISD7-B2-S2") and bank.reaches(shop)), "the reset did not work")
    pki("pull --net bank")
    shutil.copytree("bank", "after")
    tell(f"ban {shop.isd_as} --net house")
    need(comes_true(8, lambda: bank.status()["banned"]), "the ban did not arrive")

    bank.stop()
    for folder in "bank", "bank-1", "bank-router":
        shutil.rmtree(folder)
    if neighbour_restarts:
        house.stop(1)
        house.start(1)
        need(comes_true(15, lambda: house.status().get("banned")), "the house has lost the ban")
    shutil.copytree("after" if CONTROL else "before", "bank")
    bank.export()
    bank.start()

    def has_ban() -> bool:
        pulled = pki("pull --net bank", check=False)
        if pulled.returncode and "base TRC 2" in pulled.stdout and "trc publish --reset" in pulled.stdout:
            pki(f"trc publish {base} --reset --net bank")
            bank.reload()
        return bool(bank.status().get("banned"))

    is_kept = comes_true(15, has_ban)
    need(comes_true(30, lambda: pki("pull --net bank", check=False).returncode == 0) or not is_kept, "pull fails")
    judge(not is_kept, f"the bank lacks the ban, and says: {bank.page('/health').strip()}", "the ban is kept")
