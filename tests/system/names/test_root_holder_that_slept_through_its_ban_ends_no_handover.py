"""The third of three root holders is down and banned, so the first is a quorum. That is cut off, and moves a BIC.

The second lifts the ban, and the third returns with the very holders on its disk that there are again. The two must not
vouch for the former owner. Control: nothing is cut.
"""

import time

from harness.commands import pki, tessa
from harness.domains import SPREAD, Network, cut
from harness.pages import fetch
from harness.setting import CONTROL
from harness.timing import comes_true, wait
from harness.verdict import judge


def test_root_holder_that_slept_through_its_ban_ends_no_handover() -> None:
    net = Network()
    holders = first, second, third = [net.add(f"holder{n}", f"1-ff00:0:{n}", core=True) for n in (1, 2, 3)]
    former = net.add("former", "1-ff00:0:20")
    trunk = net.link(first, "core", second)
    net.link(second, "core", third)
    net.link(second, "child", former)
    net.found(*holders)
    net.start()
    wait("paths", lambda: all(former.reaches(it) for it in holders), 60)
    tessa(f"name give BANKDEFF {former.isd_as} --net holder3")
    payer = former.host("payer").gateway()

    def leads_to_former() -> bool:
        return former.isd_as in fetch((payer.ip, 8000), "/v1/names/payments@BANKDEFF", timeout=10)[1]

    wait("the name", leads_to_former)
    third.stop(1)
    pki(f"ban {third.isd_as} --net holder2")
    tessa(f"name give OTHRDEFF {former.isd_as} --net holder2")
    if not CONTROL:
        cut(trunk)
    tessa(f"name give BANKDEFF {first.isd_as} --move --net holder1")
    pki(f"ban {third.isd_as} --lift --net holder2")
    third.start(1)
    time.sleep(SPREAD)
    judge(comes_true(SPREAD, leads_to_former), "the name leads to its former owner", "it does not")
