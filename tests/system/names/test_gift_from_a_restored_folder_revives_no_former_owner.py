"""A domain's only root holder loses most of its replicas' disks and its own folder, which is restored from before a move.

The only member that knows of the move is cut off. A gift of another BIC must not have the former owner paid.
Control: the folder is not lost.
"""

import shutil
import time

from harness.commands import tessa
from harness.domains import SPREAD, Network, cut
from harness.pages import fetch
from harness.setting import CONTROL
from harness.timing import wait
from harness.verdict import judge, need
from names.operating import back_up, name, restore


def test_gift_from_a_restored_folder_revives_no_former_owner() -> None:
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
    back_up(house)
    house.stop(3)
    former.stop(1)
    tessa(f"name give BANKDEFF {new.isd_as} --move --net house")
    house.stop(1, 2)
    for replica in 1, 2:
        shutil.rmtree(f"house-{replica}/data")
    cut(to_new)
    house.start(1, 2, 3)
    former.start(1)
    time.sleep(SPREAD)
    need(former.isd_as not in resolved(), "the root holder did not wait")

    if not CONTROL:
        restore(house)
    name(f"give OTHRDEFF {former.isd_as} --net house", check=False)
    time.sleep(SPREAD)
    judge(former.isd_as in (found := resolved()), f"the payer makes this of the name: {found}")
