"""A TRC that is published ahead of its start raises no alarm (T13, O4).

The domain has one ban. Control: the TRC starts at once.
"""

import time

from harness.clearing import house_bank_and_shop
from harness.commands import pki, tell
from harness.joining import ceremony
from harness.setting import CONTROL
from harness.timing import comes_true
from harness.verdict import judge, need, say


def test_trc_ahead_of_its_start_raises_no_alarm() -> None:
    house, bank, shop, trc = house_bank_and_shop()
    need(comes_true(30, lambda: bank.reaches(shop)), "no paths")
    pki("ban 7-ff00:0:99 --force --net house")
    need(
        comes_true(10, lambda: all(it.page("/health").strip() == "ok" for it in (house, bank, shop))), "an alarm before"
    )

    pki(f"cert {house.isd_as} root --net house --out root.crt")
    house.reload()
    starts = time.strftime("--starts %Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 3600))
    update = ceremony("S2", [house], f"root.crt --grace 2h {'' if CONTROL else starts}", trc)
    tell(f"trc publish {update} --net house")
    time.sleep(6)
    # What the alarm asks for.
    tell(f"trc publish {update} --net house")
    shop.stop(1)
    shop.start(1)
    time.sleep(6)
    say(f"a replica that has just started knows these bans: {shop.status()['banned']}")
    ill = {it.name: said for it in (house, bank, shop) if (said := it.page("/health").strip()) != "ok"}
    judge(ill, f"{len(ill)} of 3 members are unhealthy; the bank says: {ill.get('bank')}", "all say ok")
