"""`doctor` finds a fault as soon as a member's only router hangs, although that has no pages.

Control: `doctor` runs 8 s later.
"""

import time

from harness.clearing import house_bank_and_shop
from harness.commands import tessa
from harness.setting import CONTROL
from harness.timing import comes_true
from harness.verdict import judge, need


def test_doctor_finds_a_router_that_has_just_hung() -> None:
    _, bank, shop, _ = house_bank_and_shop()
    need(comes_true(30, lambda: bank.reaches(shop)), "no paths")
    need(comes_true(30, lambda: tessa("doctor --net bank", check=False).returncode == 0), "the member is not well")
    bank.signal("STOP", "router")
    time.sleep(8 * CONTROL)
    done = tessa("doctor --net bank", check=False)
    judge(done.returncode == 0, f"doctor says: {done.stdout}", "doctor names a fault")
