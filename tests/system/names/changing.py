"""A core, a bank with a BIC, and a payer."""

import shutil

from harness.commands import tessa
from harness.spaces import Network, wait_for_paths
from harness.timing import wait_for


def start(replicas=3):
    net = Network()
    house, bank, payer = net.member("house", core=True), net.member("bank", replicas=replicas), net.member("payer")
    net.link(house, bank), net.link(house, payer)
    net.start()
    wait_for_paths(payer, bank)
    tessa(f"name give BANKDEFF {bank.isd_as} --net house")
    wait_for(lambda: bank.isd_as in shown("bank"), 10, "the BIC")
    return net, house, bank, payer


def copy(member, name):
    """Another administrator's copy of the member's folder."""
    return shutil.copytree(member.name, name, ignore=shutil.ignore_patterns("data"))


def publish(member, service, folder):
    return tessa(f"name publish {service}@BANKDEFF {member.isd_as},10.2.0.100:31000/0 --net {folder}", check=False)


def shown(folder):
    return tessa(f"name show --net {folder}", check=False).stdout
