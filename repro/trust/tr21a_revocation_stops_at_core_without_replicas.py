"""TR-21: bank < house = other > shop, where house and other are cores. Other's replica is dead, and its router forwards.

T8: the bank and the shop each revoke a host. Each goes on paying the other member, whose replica runs and says ok.
Control: the replica stays up.
"""

from dead_core import revoke_past
from harness import Network, run


def main():
    net = Network()
    house, other = net.add("house", "7-ff00:0:1", core=True), net.add("other", "7-ff00:0:2", core=True)
    bank, shop = net.add("bank", "7-ff00:0:20"), net.add("shop", "7-ff00:0:30")
    net.link(house, "core", other)
    net.link(house, "child", bank)
    net.link(other, "child", shop)
    net.found(house)
    net.start()
    revoke_past(other, bank, shop)


run(main)
