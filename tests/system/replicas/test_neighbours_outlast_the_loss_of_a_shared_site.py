"""A link stays in lookups while each of its ends has its router and one replica.

house is the core of alice and bob. Each has two routers and three replicas, and each child a link from either router.
A site fails that holds one router and two replicas of house, and the same of alice. Control: only the replicas fail.
"""

import time

from harness.setting import CONTROL
from harness.spaces import Network, must_send, wait_for_paths
from harness.verdict import judge


def test_neighbours_outlast_the_loss_of_a_shared_site() -> None:
    net = Network()
    house = net.member("house", core=True, routers=2)
    alice, bob = net.member("alice", routers=2), net.member("bob", routers=2)
    for child in alice, bob:
        for upper, lower in zip(house.routers, child.routers):
            net.link(upper, lower)
    net.start()
    wait_for_paths(alice, bob, 4)
    address = bob.receive()
    must_send(alice, address)

    for member in house, alice:
        for node in member.replicas[:2] + ([] if CONTROL else member.routers[:1]):
            node.kill()
    time.sleep(10)
    outcome = alice.send(address, "--timeout 15")
    judge(outcome != "acknowledged", f"10 to 25 s after the failure: {outcome}")
