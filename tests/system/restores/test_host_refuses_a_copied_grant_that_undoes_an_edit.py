"""A host keeps a pin that was never exported, although a restored folder's grant is copied over its own.

The grant goes into an empty folder, where nothing knows better. Control: the backup is from after the pin.
"""

import shutil
from pathlib import Path

import pytest

from harness.clearing import house_and_bank
from harness.commands import pki, shell, tessa
from harness.setting import CONTROL, LAST_RELEASE, TESSA
from harness.timing import comes_true
from harness.verdict import Fault, held, judge, need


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


@pytest.mark.xfail(raises=Fault, reason="AD-3: no file and no process knows of the pin any more")
def test_host_with_a_new_folder_refuses_it_too() -> None:
    grant_without_a_note(TESSA, is_emptied=True)


@pytest.mark.upgrade
def test_host_keeps_a_pin_that_the_last_release_granted() -> None:
    grant_without_a_note(LAST_RELEASE, is_emptied=False)


@pytest.mark.upgrade
def test_host_keeps_a_pin_from_before_notes_once_this_release_has_granted_it() -> None:
    """XT-3. Builds before 0.4 left no note, so the first grant's is removed."""
    grant_without_a_note(LAST_RELEASE, TESSA, is_emptied=False)


def grant_without_a_note(*programs: str, is_emptied: bool) -> None:
    house, bank, _ = house_and_bank()
    teller, till = bank.host("teller"), house.host("till").recv()

    def grant(program: str = TESSA) -> None:
        shutil.rmtree("parcel", ignore_errors=True)
        tessa(f"pki host grant teller.pub --ip {teller.ip} --net bank --out parcel", program=program)
        shutil.copytree("parcel", "teller", dirs_exist_ok=True)

    shell("cp -a bank before && cp -a teller blank")
    bank.settings["pinned_bics"] = {"SHOPDEFF": 7}
    bank.describe()
    *earlier, last = programs
    for program in earlier:
        grant(program)
        shell("rm teller/crypto/host/edits*.json")
    grant(last)
    teller.must_pay(till)
    if not CONTROL:
        shell("rm -r bank && mv before bank")
    if is_emptied:
        shell("rm -r teller && mv blank teller")
    grant()
    has_pin, starts = "SHOPDEFF" in Path("teller/tessa.json").read_text(), teller.pay(till) != "refused"
    need(starts or "the last grant lacks" in teller.said, f"it names no cause: {teller.said}")
    judge(starts and not has_pin, "the host runs without its pin", "it does not run without its pin")
