"""A CA that has restarted certifies a member's next key, although its only neighbour has no running replica.

house > carrier > bank, and the carrier's router forwards. Control: the house does not restart.
"""

import time

import pytest

from harness.commands import pki
from harness.domains import Network
from harness.setting import CONTROL
from harness.timing import comes_true
from harness.verdict import judge
from restores.runbooks import keys_in


@pytest.mark.long
def test_restarted_ca_certifies_past_a_parent_without_replicas() -> None:
    net = Network()
    house = net.add("house", "7-ff00:0:1", core=True)
    carrier, bank = net.add("carrier", "7-ff00:0:10"), net.add("bank", "7-ff00:0:20")
    net.link(house, "child", carrier)
    net.link(carrier, "child", bank)
    net.found(house)
    net.start()
    bank.host("teller").must_pay(house.host("till").recv())
    [key] = keys_in("bank-1")
    bank.reload("--next")
    carrier.stop(1)
    time.sleep(3)
    if not CONTROL:
        house.stop()
        house.start()
    time.sleep(8)
    pki(f"retire {bank.isd_as} --net house")
    house.reload()

    def has_moved() -> bool:
        pki("pull --net bank", check=False)
        bank.export()
        return key not in keys_in("bank-1")

    judge(not comes_true(45, has_moved), f"no certificate; the CA's /health: {house.page('/health')}", "it has one")
