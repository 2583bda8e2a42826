"""A root holder's replica that has caught up on an empty disk still counts when the next disk is replaced.

house is the domain's only root holder, and the replica of one of its neighbours is down. Its three replicas get empty
disks in turn, each once the last has caught up. A BIC is given each time. Control: each also restarts once it has caught up.
"""

import shutil
import time

import pytest

from harness.commands import tessa
from harness.domains import Network
from harness.pages import fetch
from harness.setting import CONTROL
from harness.timing import comes_true, wait
from harness.verdict import fault, judge


@pytest.mark.long
def test_names_outlast_disks_that_are_replaced_one_by_one() -> None:
    net = Network()
    house = net.add("house", "1-ff00:0:1", core=True, replicas=3)
    bank, away = net.add("bank", "1-ff00:0:10"), net.add("away", "1-ff00:0:20")
    for child in bank, away:
        net.link(house, "child", child)
    net.found(house)
    net.start()
    wait("paths", lambda: bank.reaches(away), 60)
    tessa(f"name give BANKDEFF {bank.isd_as} --net house")
    payer = bank.host("payer").gateway()

    def resolved() -> str:
        """It names the owner only if the payer has word."""
        return fetch((payer.ip, 8000), "/v1/names/payments@BANKDEFF", timeout=10)[1]

    wait("the name", lambda: bank.isd_as in resolved())
    away.stop(1)
    # No connection to that neighbour lingers.
    house.stop(1, 2, 3)
    house.start(1, 2, 3)
    time.sleep(5)
    for count, replica in enumerate((1, 2, 3, 1, 2), 1):
        house.stop(replica)
        time.sleep(3)
        gift = tessa(f"name give BANKDEF{'ABCDE'[count - 1]} {bank.isd_as} --net house", check=False)
        if gift.returncode:
            fault(f"after {count - 1} new disks: {gift.stdout}; the payer makes this of the name: {resolved()}")
        shutil.rmtree(f"house-{replica}/data")
        house.start(replica)
        time.sleep(5)
        if CONTROL:
            house.stop(replica)
            house.start(replica)
            time.sleep(3)
    judge(not comes_true(10, lambda: bank.isd_as in resolved()), f"the payer makes this of the name: {resolved()}")
