"""A member's only router has no pages, and hangs. For some seconds `doctor` finds no fault.

Control: `doctor` runs 8 s later.
"""

import time

from clearing import house_bank_and_shop
from harness import CONTROL, need, run, tessa, verdict, within


def main() -> None:
    _, bank, shop, _ = house_bank_and_shop()
    need(within(30, lambda: bank.reaches(shop)), "no paths")
    need(within(30, lambda: tessa("doctor --net bank", check=False).returncode == 0), "the member is not well")
    bank.signal("STOP", "router")
    time.sleep(8 * CONTROL)
    done = tessa("doctor --net bank", check=False)
    verdict(done.returncode == 0, f"doctor says: {done.stdout}", "doctor names a fault")


run(main)
