"""A bank has the two sites of docs/operate/growing.md, with no third place. The IP network between them fails.

A host at the second site still has its router, its link and a replica, so its running flows must go on.
Control: the host is at the first site.
"""

import time

import pytest

from harness.library import Flow, Host
from harness.setting import CONTROL
from harness.spaces import Network, part, wait_for_paths
from harness.verdict import Fault, judge

HOST_IP = "10.2.0.100"


@pytest.mark.xfail(raises=Fault, strict=False, reason="CN-4: the first site revokes the second's link")
def test_second_site_pays_while_the_sites_are_parted() -> None:
    net = Network()
    house, bank = net.member("house", core=True, replicas=1), net.member("bank", routers=2)
    for router in bank.routers:
        net.link(house, router)
    net.start()
    wait_for_paths(bank, house, 2), wait_for_paths(house, bank, 2)
    ours, theirs = Host(bank, HOST_IP).start(), Host(house, "10.1.0.100").start()
    ours.first_payment(theirs), theirs.first_payment(ours)
    flows = Flow(ours, theirs, rate=20), Flow(theirs, ours, rate=20)
    time.sleep(2)

    first, second = [bank.routers[0], *bank.replicas[:2]], [bank.routers[1], bank.replicas[2]]
    part(first, second)
    for node in second if CONTROL else first:
        node.drop(f"ip saddr {HOST_IP}")
        node.run(f"ip route add blackhole {HOST_IP}")
    time.sleep(12)
    ends = [dict(it.stop()) for it in flows]
    words = f"its payments ended as {ends[0]}, and those to it as {ends[1]}"
    judge(any(set(it) != {"acknowledged"} for it in ends), words, words)
