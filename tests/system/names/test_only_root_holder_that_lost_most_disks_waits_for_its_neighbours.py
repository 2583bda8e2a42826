"""A domain's only root holder, which has lost most of its disks, must not take its names from those that missed a move.

The payer and one of the house's three replicas are away while the BIC moves. The other two then lose their disks, and the
only member that knows of the move is cut off. The operator ends the wait, and the move holds. Control: no disk is lost.
"""

import shutil
import time

from harness.commands import tessa
from harness.domains import SPREAD, Network, cut
from harness.pages import fetch
from harness.setting import CONTROL
from harness.timing import wait
from harness.verdict import fault, held


def test_only_root_holder_that_lost_most_disks_waits_for_its_neighbours() -> None:
    net = Network()
    house = net.add("house", "1-ff00:0:1", core=True, replicas=3)
    former, new = net.add("former", "1-ff00:0:10"), net.add("new", "1-ff00:0:20")
    net.link(house, "child", former)
    to_new = net.link(house, "child", new)
    net.found(house)
    net.start()
    wait("paths", lambda: former.reaches(new), 60)
    tessa(f"name give BANKDEFF {former.isd_as} --net house")
    tessa(f"name publish payments@BANKDEFF {former.isd_as},{former.ip(99)}:31000/0 --ahead --net former")
    payer = former.host("payer").gateway()

    def resolved() -> str:
        """It names the owner only if the payer has word, and then also if that one lacks the service."""
        return fetch((payer.ip, 8000), "/v1/names/payments@BANKDEFF", timeout=10)[1]

    wait("the name", lambda: former.isd_as in resolved())
    house.stop(3)
    former.stop(1)
    tessa(f"name give BANKDEFF {new.isd_as} --move --net house")
    house.stop(1, 2)
    for replica in () if CONTROL else (1, 2):
        shutil.rmtree(f"house-{replica}/data")
    cut(to_new)
    house.start(1, 2, 3)
    former.start(1)
    time.sleep(SPREAD)
    if former.isd_as in resolved():
        fault("the name leads to the former owner")

    tessa(f"name give OTHRDEFF {former.isd_as} --take-over --net house")
    wait("the new owner", lambda: new.isd_as in resolved())
    held("the name led nowhere, and then to the new owner")
