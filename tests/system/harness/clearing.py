"""A clearing house, which is its domain's core, with a bank and a shop below it."""

from .domains import Member, Network


def house_bank_and_shop() -> tuple[Member, Member, Member, str]:
    """Starts them, and returns them with their TRC."""
    net = Network()
    house = net.add("house", "7-ff00:0:1", core=True)
    bank, shop = net.add("bank", "7-ff00:0:10"), net.add("shop", "7-ff00:0:11")
    net.link(house, "child", bank)
    net.link(house, "child", shop)
    trc = net.found(house)
    net.start()
    return house, bank, shop, trc


def house_and_bank(replicas: int = 1) -> tuple[Member, Member, str]:
    """The same without a shop, and with so many replicas at the bank."""
    net = Network()
    house, bank = net.add("house", "7-ff00:0:1", core=True), net.add("bank", "7-ff00:0:20", replicas=replicas)
    net.link(house, "child", bank)
    trc = net.found(house)
    net.start()
    return house, bank, trc
