"""Revocations pass the only core although its replica is dead, if its router forwards (T8).

The house has four children. The bank and the shop each revoke a host. Control: the replica stays up.
"""

import pytest

from harness.domains import Network
from revocation.dead_core import revoke_past


@pytest.mark.long
def test_passes_the_only_core_without_replicas() -> None:
    net = Network()
    house = net.add("house", "7-ff00:0:1", core=True)
    names = ("first", "second", "bank", "shop")
    *_, bank, shop = members = [net.add(name, f"7-ff00:0:{n}0") for n, name in enumerate(names, 1)]
    for member in members:
        net.link(house, "child", member)
    net.found(house)
    net.start()
    revoke_past(house, bank, shop)
