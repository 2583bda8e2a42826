"""A root is replaced with no grace, and the bank gets no certificate under the new one. The till is paused meanwhile.

Promise 3: a session lasts 6 s past the root's end at most, and a pause does not extend that. But the till counts from
the latest TRC, which is a later, routine update. Control: there is no such update.
"""

import time

from harness import CONTROL, Network, ceremony, need, replace_root, run, tell, verdict


def main() -> None:
    net = Network()
    house = net.add("house", "7-ff00:0:1", core=True)
    bank, shop = net.add("bank", "7-ff00:0:10"), net.add("shop", "7-ff00:0:11")
    net.link(house, "child", bank)
    net.link(house, "child", shop)
    trc = net.found(house)
    net.start()
    till, payer = shop.host("till").recv(), bank.host("payer").gateway()
    payer.must_pay(till)

    # With no replica, the payer hears of no TRC and goes on under its old key.
    bank.signal("KILL", 1)
    tell(f"unenrol {bank.isd_as} --net house")
    till.signal("STOP")
    replace_root(house, [house], trc, grace="0s")
    replaced = time.monotonic()
    time.sleep(14)
    if not CONTROL:
        tell(f"trc publish {ceremony('S3', [house], '--grace 2h', 'ISD7-S2.trc')} --net house")
    time.sleep(1)
    need(shop.has_trc("ISD7-B1-S2" if CONTROL else "ISD7-B1-S3"), "the shop's replica lacks the newest TRC")
    till.signal("CONT")
    time.sleep(2)

    paid = []
    while payer.pay(till, 1) == "acknowledged" and time.monotonic() < replaced + 40:
        paid.append(time.monotonic() - replaced)
        time.sleep(0.1)
    verdict(
        paid,
        f"{len(paid)} payments under the old root were acknowledged, until {max(paid, default=0):.1f} s after its end",
        payer.said,
    )


run(main)
