"""The second of two root holders is away while the first gives a BIC and moves it. Still cut off, it bans the first.

A member that has missed the move then brings it the gift. No payer may be led to the former owner, even for a moment.
Control: there is no ban.
"""

import time

from harness.commands import pki, tessa
from harness.domains import SPREAD, Network, cut
from harness.pages import fetch
from harness.setting import CONTROL
from harness.timing import wait, wait_for
from harness.verdict import judge


def test_root_holder_that_missed_every_gift_vouches_for_none() -> None:
    net = Network()
    holders = first, second = [net.add(f"holder{n}", f"1-ff00:0:{n}", core=True) for n in (1, 2)]
    bank, former = net.add("bank", "1-ff00:0:10"), net.add("former", "1-ff00:0:20")
    links = net.link(first, "core", second), net.link(first, "child", former)
    net.link(second, "child", bank)
    net.link(bank, "child", former)
    net.found(*holders)
    net.start()
    wait("paths", lambda: all(former.reaches(it) for it in holders), 60)

    def has_gift(folder: str) -> bool:
        return former.isd_as in tessa(f"name show --net {folder}", check=False).stdout

    second.stop(1)
    bank.stop(1)
    tessa(f"name give BANKDEFF {former.isd_as} --net holder1")
    wait("the gift", lambda: has_gift("former"))
    tessa(f"name publish payments@BANKDEFF {former.isd_as},{former.ip(99)}:31000/0 --net former")
    former.stop(1)
    for link in links:
        cut(link)
    tessa(f"name give BANKDEFF {first.isd_as} --move --net holder1")

    second.start(1)
    bank.start(1)
    payer = bank.host("payer").gateway()
    wait("the second holder", second.status)
    if not CONTROL:
        pki(f"ban {first.isd_as} --net holder2")
    time.sleep(SPREAD)
    former.start(1)

    def leads_to_former() -> bool:
        return former.isd_as in fetch((payer.ip, 8000), "/v1/names/payments@BANKDEFF", timeout=10)[1]

    is_misled = wait_for(leads_to_former, SPREAD, gap=0.01)
    wait("the gift to reach the bank", lambda: has_gift("bank"))
    judge(is_misled, "the name leads to its former owner", "it never does")
