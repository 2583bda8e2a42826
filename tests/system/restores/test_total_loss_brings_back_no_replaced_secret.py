"""A member that is restored after a total loss does not run on a forwarding key that it had replaced.

Control: the backup is from after the replacement.
"""

import shutil
from pathlib import Path

import pytest

from harness.clearing import house_and_bank
from harness.commands import pki
from harness.setting import CONTROL
from harness.timing import comes_true, wait
from harness.verdict import Fault, judge


@pytest.mark.xfail(raises=Fault, reason="OP-49: only the operator can make a new key, and is told to by an alarm")
def test_total_loss_brings_back_no_replaced_secret() -> None:
    house, bank, _ = house_and_bank()
    shutil.copytree("bank", "before")
    stolen = Path("bank-router/keys/master0.key").read_text()
    pki("keys --replace forwarding --net bank")
    bank.export()
    bank.stop()
    bank.start()
    wait("the neighbour's note", lambda: list(Path("house-1/data").glob("*/deposits")))
    shutil.copytree("bank", "after")

    bank.stop()
    for folder in "bank", "bank-1", "bank-router":
        shutil.rmtree(folder)
    shutil.copytree("after" if CONTROL else "before", "bank")
    bank.export()
    bank.start()
    is_back = Path("bank-router/keys/master0.key").read_text() == stolen
    wait("the alarm", lambda: not is_back or "keys --replace forwarding" in bank.page("/health"))
    judge(is_back and comes_true(60, lambda: bank.reaches(house)), "it runs on the replaced key", "it does not")
