"""A change of names that failed does not undo a later one that succeeded (N2).

A BIC is given from a machine whose clock is an hour ahead. A withdrawal then fails, having reached only a replica that is
cut off. A move succeeds at the other two, and the cut ends. Control: the clock was right.
"""

import time

import pytest

from harness.commands import tessa
from harness.setting import CONTROL
from harness.spaces import Network, part, wait_for_paths
from harness.verdict import judge, need


@pytest.mark.long
def test_failed_change_undoes_no_confirmed_one() -> None:
    net = Network()
    house, alice, bob = net.member("house", core=True), net.member("alice"), net.member("bob")
    net.link(house, alice)
    net.link(house, bob)
    net.start()
    wait_for_paths(alice, bob)
    tessa(f"name publish payments@BANKDEFF {bob.isd_as},10.3.0.100:31000/0 --ahead --net bob")
    tessa(f"name give BANKDEFF {alice.isd_as} --net house", before=[] if CONTROL else ["faketime", "-f", "+1h"])
    time.sleep(3)

    *others, lone = house.replicas
    part([lone], others + house.routers)
    # Of a command's messages, only its claim and its entry have this length.
    rules = [it.drop("ip saddr 10.1.0.100 meta length 200-300") for it in others]
    failed = tessa("name withdraw BANKDEFF --net house", check=False)
    need(failed.returncode, f"the withdrawal: {failed.stdout}")
    for replica, rule in zip(others, rules):
        replica.heal(rule)
    lone.drop("ip saddr 10.1.0.100")
    tessa(f"name give BANKDEFF {bob.isd_as} --move --net house")

    for node in house.nodes:
        node.heal()
    time.sleep(15)
    shown = tessa("name show payments@BANKDEFF --net alice", check=False)
    judge(shown.returncode, f"after the confirmed move: {shown.stdout}")
