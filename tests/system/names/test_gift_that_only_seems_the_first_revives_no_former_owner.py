"""The only root holder loses its disk and its folder's names, and gives a BIC while it hears nobody who has any.

A member that has missed a move then returns. No payer may be led to the former owner, even for a moment, and all ends
well once the member returns that has the move. Control: no disk is lost.
"""

import shutil

from harness.commands import tessa
from harness.domains import SPREAD, Network
from harness.pages import fetch
from harness.setting import CONTROL
from harness.timing import comes_true, wait, wait_for
from harness.verdict import fault, judge


def test_gift_that_only_seems_the_first_revives_no_former_owner() -> None:
    net = Network()
    house = net.add("house", "1-ff00:0:1", core=True)
    children = former, new, late = [net.add(it, f"1-ff00:0:2{n}") for n, it in enumerate(("former", "new", "late"))]
    for child in children:
        net.link(house, "child", child)
    net.found(house)
    net.start()
    wait("paths", lambda: all(it.reaches(house) for it in children), 60)
    late.stop(1)

    for owner in former, new:
        tessa(f"name give BANKDEFF {owner.isd_as} --move --net house")
        wait("the gift", lambda: owner.isd_as in tessa(f"name show --net {owner.name}", check=False).stdout)
        tessa(f"name publish payments@BANKDEFF {owner.isd_as},{owner.ip(99)}:31000/0 --net {owner.name}")
        owner.stop(1)
    house.stop(1)
    if not CONTROL:
        shutil.rmtree("house-1/data")
        shutil.rmtree("house/names")
    house.start(1)
    late.start(1)
    payer = late.host("payer").gateway()

    def resolved(bic: str) -> str:
        """It names the owner only if the payer has word."""
        return fetch((payer.ip, 8000), f"/v1/names/payments@{bic}", timeout=10)[1]

    wait("another gift", lambda: not tessa(f"name give OTHRDEFF {late.isd_as} --net house", check=False).returncode)
    wait("word on it", lambda: late.isd_as in resolved("OTHRDEFF"))
    former.start(1)
    if wait_for(lambda: former.isd_as in resolved("BANKDEFF"), SPREAD, gap=0.01):
        fault("the name leads to its former owner")
    new.start(1)
    judge(not comes_true(30, lambda: new.isd_as in resolved("BANKDEFF")), f"in the end: {resolved('BANKDEFF')}")
