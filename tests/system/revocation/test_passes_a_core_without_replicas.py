"""Revocations pass a core whose replica is dead, and whose router forwards (T8).

bank < house = other > shop, where house and other are cores. Other's replica dies, and the bank and the shop each
revoke a host. Control: the replica stays up.
"""

import pytest

from harness.domains import Network
from revocation.dead_core import revoke_past


@pytest.mark.long
def test_passes_a_core_without_replicas() -> None:
    net = Network()
    house, other = net.add("house", "7-ff00:0:1", core=True), net.add("other", "7-ff00:0:2", core=True)
    bank, shop = net.add("bank", "7-ff00:0:20"), net.add("shop", "7-ff00:0:30")
    net.link(house, "core", other)
    net.link(house, "child", bank)
    net.link(other, "child", shop)
    net.found(house)
    net.start()
    revoke_past(other, bank, shop)
