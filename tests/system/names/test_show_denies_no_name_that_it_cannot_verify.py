"""`name show` runs while the shop's replica stalls for 1.5 s, and from a router's folder, which has a `certs/` without TRCs.

Both times it answers, with exit 1 and no warning, that a published name leads nowhere. Control: no stall, and the replica's folder.
"""

import threading

from harness.clearing import house_bank_and_shop
from harness.setting import CONTROL
from harness.timing import within
from harness.verdict import judge_faults, need
from names.operating import give, name, shown


def test_show_denies_no_name_that_it_cannot_verify() -> None:
    house, bank, shop, _ = house_bank_and_shop()
    need(within(30, lambda: shop.reaches(bank)), "no paths")
    give("BANKDEFF", bank, house)
    name(f"publish payments@BANKDEFF {bank.isd_as},{bank.ip(21)}:31000/0 --net bank")
    need(within(10, lambda: "payments@" in shown("shop")), "the shop has not heard of it")

    if not CONTROL:
        shop.signal("STOP", 1)
        threading.Timer(1.5, shop.signal, ("CONT", 1)).start()
    stalled = name("show payments@BANKDEFF --net shop", check=False)
    need(within(10, shop.status), "the replica is not back")
    other = name(f"show payments@BANKDEFF --net {'shop-1' if CONTROL else 'shop-router'}", check=False)
    judge_faults(
        [
            stalled.returncode == 1 and f"during the stall: {stalled.stdout}",
            other.returncode == 1 and f"from the router's folder: {other.stdout}",
        ],
        "it showed the name, or said that it could not tell",
    )
