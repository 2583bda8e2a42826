"""A member that is restored after a total loss does not run on a forwarding key that it had replaced.

Control: the backup is from after the replacement.
"""

import shutil
from pathlib import Path

from harness.clearing import house_and_bank
from harness.commands import pki
from harness.setting import CONTROL
from harness.timing import comes_true, wait
from harness.verdict import judge_faults


def test_total_loss_brings_back_no_replaced_secret() -> None:
    house, bank, _ = house_and_bank()
    teller, till = bank.host("teller"), house.host("till").recv()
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
    router = bank.running["router"]
    faults = [
        is_back and not comes_true(15, lambda: not router.is_running()) and "its router accepts the replaced key",
        is_back and teller.pays(till, 5) and "it pays on the replaced key",
    ]
    if is_back:
        pki("keys --replace forwarding --net bank")
        bank.export()
        bank.stop(*(node for node, it in bank.running.items() if it.is_running()))
        bank.start()
    teller.must_pay(till)
    faults.append(comes_true(5, lambda: not bank.running["router"].is_running()) and "a sound router has stopped")
    judge_faults(faults, "it runs only once that key is replaced again")
