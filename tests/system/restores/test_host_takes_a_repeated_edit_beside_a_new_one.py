"""A host starts once a restored folder has repeated a lost edit, although a further edit came before it ran again.

Control: there is no further edit.
"""

import shutil

from harness.clearing import house_and_bank
from harness.commands import pki
from harness.setting import CONTROL
from harness.verdict import judge
from restores.runbooks import copy


def test_host_takes_a_repeated_edit_beside_a_new_one() -> None:
    house, bank, _ = house_and_bank()
    teller, till = bank.host("teller"), house.host("till").recv()

    def pin(*bics: str) -> None:
        bank.settings["pinned_bics"] = dict.fromkeys(bics, 7)
        bank.describe()
        shutil.rmtree("parcel", ignore_errors=True)
        pki(f"host grant teller.pub --ip {teller.ip} --net bank --out parcel")
        shutil.copytree("parcel", "teller", dirs_exist_ok=True)

    copy("bank", "backup")
    pin("SHOPDEFF")
    teller.must_pay(till)
    copy("backup", "bank")
    pin("SHOPDEFF")
    if not CONTROL:
        pin("SHOPDEFF", "MILLDEFF")
    judge(teller.pay(till) == "refused", teller.said, "it starts")
