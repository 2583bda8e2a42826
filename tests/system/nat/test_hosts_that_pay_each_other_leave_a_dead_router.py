"""Two hosts of one member, one of them behind NAT, pay each other 50 times a second. One of its two routers dies.

Every payment must be acknowledged within 1 s. Control: only one of them pays.
"""

import time

import pytest

from harness.library import Flow
from harness.machines import Network
from harness.nat import Nat
from harness.setting import CONTROL
from harness.verdict import judge

from .hosts import AliasHost


@pytest.mark.long
def test_hosts_that_pay_each_other_leave_a_dead_router() -> None:
    net = Network()
    house, bank = net.member("house"), net.member("bank", routers=2)
    for router in range(2):
        net.link(house, bank, (0, router))
    net.enrol().start()
    centre, branch = bank.host(), AliasHost(bank, Nat(memory=30)).start()
    branch.first_payment(centre), centre.first_payment(branch)
    flows = [Flow(branch, centre)] + ([] if CONTROL else [Flow(centre, branch)])
    # Each router in turn, since a host may have begun with either.
    for router in bank.routers:
        time.sleep(2)
        router.kill()
        time.sleep(7)
        router.start()
        net.settle()
    ends = [(dict(it.stop()), round(it.slowest(), 2)) for it in flows]
    words = f"the outcomes and the slowest payment of each flow were {ends}"
    judge(any(set(outcomes) != {"acknowledged"} or slowest > 1 for outcomes, slowest in ends), words, words)
