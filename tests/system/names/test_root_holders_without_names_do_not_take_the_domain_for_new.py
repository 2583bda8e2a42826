"""Of three root holders, one is down while the other two give a BIC and move it. The payer misses the move.

One of the two then loses its disk, and the other is cut off. The third returns, and then the payer. Those without names
must not vouch for the former owner. Control: no disk is lost.
"""

import shutil
import time

from harness.commands import tessa
from harness.domains import SPREAD, Network, cut
from harness.pages import fetch
from harness.setting import CONTROL
from harness.timing import wait
from harness.verdict import judge


def test_root_holders_without_names_do_not_take_the_domain_for_new() -> None:
    net = Network()
    holders = lost, knowing, away = [net.add(f"holder{n}", f"1-ff00:0:{n}", core=True) for n in (1, 2, 3)]
    former = net.add("former", "1-ff00:0:10")
    links = [net.link(knowing, "core", it) for it in (lost, away)]
    net.link(lost, "core", away)
    net.link(lost, "child", former)
    net.found(*holders)
    net.start()
    wait("paths", lambda: all(former.reaches(it) for it in holders), 60)
    away.stop(1)
    tessa(f"name give BANKDEFF {former.isd_as} --net {knowing.name}")
    payer = former.host("payer").gateway()

    def resolved() -> str:
        """It names the owner only if the payer has word."""
        return fetch((payer.ip, 8000), "/v1/names/payments@BANKDEFF", timeout=10)[1]

    wait("the name", lambda: former.isd_as in resolved())
    tessa(f"name publish payments@BANKDEFF {former.isd_as},{former.ip(99)}:31000/0 --net former")
    payer.stop()
    former.stop(1)
    tessa(f"name give BANKDEFF {knowing.isd_as} --move --net {knowing.name}")
    lost.stop(1)
    if not CONTROL:
        shutil.rmtree(f"{lost.name}-1/data")
    for link in links:
        cut(link)
    lost.start(1)
    away.start(1)
    lost.host("bystander").gateway()
    time.sleep(SPREAD)
    former.start(1)
    payer.gateway()
    time.sleep(SPREAD)
    judge(former.isd_as in (found := resolved()), f"the payer makes this of the name: {found}")
