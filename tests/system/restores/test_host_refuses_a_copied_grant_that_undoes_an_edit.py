"""A host keeps a pin that was never exported, although a restored folder's grant is copied over its own.

The grant goes into an empty folder, where nothing knows better. Control: the backup is from after the pin.
"""

import shutil
from pathlib import Path

from harness.clearing import house_and_bank
from harness.commands import pki, shell
from harness.setting import CONTROL
from harness.timing import comes_true
from harness.verdict import held, judge, need


def test_host_refuses_a_copied_grant_that_undoes_an_edit() -> None:
    restore_and_grant("rw")


def test_host_with_a_read_only_folder_refuses_it_too() -> None:
    restore_and_grant("ro")


def restore_and_grant(access: str) -> None:
    house, bank, _ = house_and_bank()
    teller, till = bank.host("teller"), house.host("till").recv()
    shell(f"mv teller writable && mkdir teller && mount --bind -o {access} writable teller")

    def grant() -> None:
        shutil.rmtree("parcel", ignore_errors=True)
        pki(f"host grant teller.pub --ip {teller.ip} --net bank --out parcel")
        shutil.copytree("parcel", "writable", dirs_exist_ok=True)

    shutil.copytree("bank", "before")
    bank.settings["pinned_bics"] = {"SHOPDEFF": 7}
    bank.describe()
    grant()
    shutil.copytree("bank", "after")
    teller.gateway("--state log --new-log").must_pay(till)
    shutil.rmtree("bank")
    shutil.copytree("after" if CONTROL else "before", "bank")
    grant()
    if "SHOPDEFF" in Path("teller/tessa.json").read_text():
        teller.must_pay(till)
        held("the grant has the pin")
    has_alarm = comes_true(30, lambda: teller.pays(till) and "the last grant lacks" in teller.page("/health"))
    teller.stop()
    starts = teller.pay(till) != "refused"
    need(starts or "the last grant lacks" in teller.said, f"it names no cause: {teller.said}")
    bank.describe()
    grant()
    teller.must_pay(till)
    judge(starts or not has_alarm, "the host runs without its pin", "it refuses the files until the edit is repeated")
