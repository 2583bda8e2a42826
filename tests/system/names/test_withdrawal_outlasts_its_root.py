"""The house gives a BIC to the bank, and a second root withdraws it. That root then leaves the TRC, which the house's offline folder publishes.

Nobody signs the withdrawal again, and no alarm asks for it. The shop's replica then moves to an empty disk. It takes the gift from
its folder and refuses the withdrawal, so the shop pays the former owner. Control: the house publishes on line.
"""

import shutil
import time

from harness.commands import pki, tell
from harness.domains import SPREAD, Network
from harness.joining import ceremony
from harness.setting import CONTROL
from harness.timing import within
from harness.verdict import judge, need, say
from names.operating import give, name, paid_by_name, shown


def test_withdrawal_outlasts_its_root() -> None:
    net = Network()
    house, second = net.add("house", "7-ff00:0:1", core=True), net.add("second", "7-ff00:0:2", core=True)
    bank, shop = net.add("bank", "7-ff00:0:10"), net.add("shop", "7-ff00:0:11")
    net.link(house, "core", second)
    net.link(house, "child", bank)
    net.link(house, "child", shop)
    first = net.found(house, second)
    net.start()
    till, payer = bank.host("till").recv(), shop.host("payer")
    payer.must_pay(till)
    give("BANKDEFF", bank, house)
    name(f"publish payments@BANKDEFF {till.address} --net bank")
    need(
        within(10, lambda: "payments@" in shown("second") and "payments@" in shown("shop")),
        "the name has not spread",
    )
    pki("pull --net shop")
    shop.reload()
    name("withdraw BANKDEFF --net second")
    need(within(10, lambda: not paid_by_name(payer, "payments@BANKDEFF", till)), "the withdrawal has not spread")

    update = ceremony("S2", [house, second], f"--remove {second.isd_as} --quorum 1 --grace 0s", first)
    tell(f"trc publish {update} --net house", offline=not CONTROL, check=False)
    house.reload()
    need(within(15, lambda: shop.has_trc("ISD7-B1-S2")), "the TRC has not spread")
    time.sleep(SPREAD)
    say(f"the house's /health: {house.page('/health')}")
    if "trc publish" in house.page("/health"):
        tell(f"trc publish {update} --net house")
    need(not paid_by_name(payer, "payments@BANKDEFF", till), "the name is back already")

    shop.stop(1)
    shutil.rmtree("shop-1/data")
    shop.start(1)
    payer.must_pay(till)
    time.sleep(SPREAD)
    judge(
        paid_by_name(payer, "payments@BANKDEFF", till),
        f"the shop's payment to the withdrawn BIC is acknowledged; its /health: {shop.page('/health')}; the house shows: {shown('house', 'BANKDEFF')}",
        "the BIC stays withdrawn",
    )
