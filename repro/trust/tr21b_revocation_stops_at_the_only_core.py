"""TR-21: the house is the only core, and has four children. Its replica is dead, and its router forwards.

T8: the bank and the shop each revoke a host. Each goes on paying the other member, whose replica runs and says ok.
Control: the replica stays up.
"""

from dead_core import revoke_past
from harness import Network, run


def main():
    net = Network()
    house = net.add("house", "7-ff00:0:1", core=True)
    names = ("first", "second", "bank", "shop")
    *_, bank, shop = members = [net.add(name, f"7-ff00:0:{n}0") for n, name in enumerate(names, 1)]
    for member in members:
        net.link(house, "child", member)
    net.found(house)
    net.start()
    revoke_past(house, bank, shop)


run(main)
