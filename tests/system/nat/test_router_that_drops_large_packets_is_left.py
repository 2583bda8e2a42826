"""Two hosts of one member, one of them behind NAT, pay each other. One's larger packets do not reach one router.

Every payment must be acknowledged within 1 s. Control: only that one pays.
"""

import time

import pytest

from harness.firewall import drop, heal
from harness.library import Flow
from harness.machines import Network
from harness.nat import Nat
from harness.setting import CONTROL
from harness.verdict import Fault, judge

from .hosts import AliasHost


@pytest.mark.xfail(raises=Fault, strict=False, reason="TD-3: the peer's packets vouch for a router that loses ours")
def test_router_that_drops_large_packets_is_left() -> None:
    net = Network()
    house, bank = net.member("house"), net.member("bank", routers=2)
    for router in range(2):
        net.link(house, bank, (0, router))
    net.enrol().start()
    centre, branch = bank.host(), AliasHost(bank, Nat(memory=30)).start()
    branch.first_payment(centre), centre.first_payment(branch)
    flows = [Flow(centre, branch)] + ([] if CONTROL else [Flow(branch, centre)])
    for router in bank.routers:
        time.sleep(2)
        drop(f"ip saddr {centre.ip} ip daddr {router.ip} meta length gt 300")
        time.sleep(7)
        heal()
    ends = [(dict(it.stop()), round(it.slowest(), 2)) for it in flows]
    words = f"the outcomes and the slowest payment of each flow were {ends}"
    judge(any(set(outcomes) != {"acknowledged"} or slowest > 1 for outcomes, slowest in ends), words, words)
