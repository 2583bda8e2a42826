"""A running gateway returns to its replica after that has restarted, however many hosts the network has revoked.

33 members have revoked 1,000 hosts each, which is within the limit. They do not run; the house has their revocations.
The shop's replica restarts, and its gateway then pays a member that it has not paid before. Control: 31 members have.
"""

import time

import pytest

from harness.commands import pki
from harness.domains import Network
from harness.setting import CONTROL
from harness.timing import wait
from harness.verdict import judge

from .long_list import write_revocations

MEMBERS = 31 if CONTROL else 33


@pytest.mark.full_only
def test_host_returns_to_its_replica_among_many_revocations() -> None:
    net = Network()
    house = net.add("house", "7-ff00:0:1", core=True)
    bank, shop = net.add("bank", "7-ff00:0:10"), net.add("shop", "7-ff00:0:11")
    net.link(house, "child", bank)
    net.link(house, "child", shop)
    others = [net.add(f"other{n}", f"7-ff00:1:{n + 1:x}") for n in range(MEMBERS)]
    net.found(house)
    del net.members[3:]
    net.start()
    wait("paths", lambda: shop.reaches(bank))
    till, payer = bank.host("till").recv(), shop.host("payer").gateway()
    payer.must_pay(house.host("desk").recv())
    pki("host key --net old --out old.pub")
    for other in others:
        pki(f"host revoke old.pub --force --net {other.name}", check=False)
        write_revocations(other, 1000, into="house-1")
    house.signal("HUP", 1)

    def pieces() -> float:
        lines = shop.page("/metrics").splitlines()
        return sum(float(it.split()[1]) for it in lines if it.startswith("tessa_trust_pieces"))

    wait("the revocations", lambda: pieces() > MEMBERS * 1000, 120)
    # The gateway verifies them meanwhile.
    time.sleep(15)
    shop.stop(1)
    shop.start(1)
    wait("the replica's start", lambda: shop.page("/health") == "ok", 60)
    judge(
        not payer.pays(till, 40),
        f"40 s after its replica is back, the gateway says: {payer.said}. Its /health: {payer.page('/health')}",
        "the gateway is back at its replica",
    )
