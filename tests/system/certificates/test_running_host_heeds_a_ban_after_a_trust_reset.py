"""A running host heeds a ban that the new root signs after a trust reset.

Control: the same root comes by an ordinary update.
"""

import time

import pytest

from certificates.resetting import reset_trust
from harness.commands import pki, tell
from harness.domains import SPREAD, Network
from harness.timing import comes_true
from harness.verdict import judge, need, say


@pytest.mark.long
def test_running_host_heeds_a_ban_after_a_trust_reset() -> None:
    net = Network()
    house, bank = net.add("house", "7-ff00:0:1", core=True), net.add("bank", "7-ff00:0:20")
    net.link(house, "child", bank)
    trc = net.found(house)
    net.start()
    till, teller = house.host("till").recv(), bank.host("teller").gateway()
    teller.must_pay(till)

    reset_trust(net, house, trc)
    need(comes_true(30, lambda: all(it.status()["certificate_trusted"] for it in net.members)), "no new certificates")
    for host in (till, teller):
        pki(f"pull --net {host.member.name}")
        host.grant()
    time.sleep(3)
    teller.must_pay(till)

    tell(f"ban {bank.isd_as} --net house")
    time.sleep(SPREAD)
    need(bank.isd_as in house.status()["banned"], "the ban did not arrive")
    paid = 0
    for _ in range(10):
        paid += teller.pay(till, 1) == "acknowledged"
        time.sleep(1)
    say(f"the banned member's gateway last said: {teller.said}")
    judge(
        paid,
        f"the running host acknowledged {paid} of 10 payments of the banned member, from {SPREAD} s after the ban "
        "(limit 5 s), although its replica lists the ban",
        "the running host refused the banned member",
    )
