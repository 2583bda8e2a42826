"""Three replicas of a CA that was never told of a `retire` do not certify that key while they hear nobody.

They start on empty or old disks. Their link is up, but the neighbour's replica is down for 75 s. Control: for 10 s.
"""

import shutil
import time

import pytest

from certificates.two_cas import end_first_key, pays
from harness.commands import pki
from harness.domains import Network
from harness.setting import CONTROL
from harness.timing import comes_true, wait
from harness.verdict import judge


@pytest.mark.long
def test_standby_ca_that_has_heard_nobody_certifies_no_retired_key() -> None:
    start_deaf(on_old_disks=False)


@pytest.mark.long
def test_nor_does_one_on_an_old_disk() -> None:
    start_deaf(on_old_disks=True)


def start_deaf(on_old_disks: bool) -> None:
    net = Network()
    house, second = net.add("house", "7-ff00:0:1", core=True), net.add("second", "7-ff00:0:2", core=True, replicas=3)
    bank = net.add("bank", "7-ff00:0:10")
    net.link(house, "core", second)
    net.link(house, "child", bank)
    trc = net.found(house, second)
    net.start()
    wait("paths", lambda: bank.reaches(second))
    if on_old_disks:
        second.stop()
        for replica in second.replicas:
            shutil.copytree(f"second-{replica}/data", f"disk-{replica}")
        second.start()
    till = end_first_key(house, second, bank, trc)
    pki("approve bank.csr --net second --out spare.pem", offline=True)
    second.export()
    second.stop()
    for replica in second.replicas:
        shutil.rmtree(f"second-{replica}/data")
        if on_old_disks:
            shutil.copytree(f"disk-{replica}", f"second-{replica}/data")
    house.stop(1)
    second.start()
    time.sleep(10 if CONTROL else 75)
    house.start(1)
    paid = comes_true(25, lambda: pays("scrapped", till))
    wait("a payment by the key in use", lambda: pays("bank-1", till))
    judge(paid, "the retired key pays again", "it stays retired")
