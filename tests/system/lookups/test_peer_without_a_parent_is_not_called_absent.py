"""Nobody is told that no path exists while one works (L4).

alice and bob are children of one core, and have a peering link. bob's link to the core is cut. A gateway of alice's goes
on paying bob over the peering link, and so must a new host (CO-6). Control: no cut.
"""

import time

from harness.setting import CONTROL
from harness.spaces import Network, wait_for_paths
from harness.verdict import judge, need


def test_peer_without_a_parent_is_not_called_absent() -> None:
    net = Network()
    house, alice, bob = net.member("house", core=True), net.member("alice"), net.member("bob")
    net.link(house, alice)
    uplink = net.link(house, bob)
    net.link(alice, bob, "peer")
    net.start()
    wait_for_paths(alice, bob, 2)
    address = bob.receive()
    pay = alice.gateway(address)

    if not CONTROL:
        uplink.cut()
    time.sleep(12)
    outcome = alice.send(address)
    need(pay()["outcome"] == "acknowledged", "the peering link does not work")
    judge(outcome != "acknowledged", f"the gateway's payment is acknowledged, and a new host's: {outcome}")
