"""A core whose clock was ahead for its first seconds beacons as usual once the clock is right (S4, S5).

house is the core of alice, bob and carol, and its segments live for 20 s. Its three replicas restart with their clocks
an hour ahead, as after a power cut, and are set right 5 s later. Control: they restart with the right time.
"""

import time

import pytest

from harness.clocks import Hook
from harness.setting import CONTROL
from harness.spaces import Network, must_send, wait_for_paths
from harness.timing import wait
from harness.verdict import judge

LIFETIME = 20


@pytest.mark.long
def test_core_that_starts_with_a_fast_clock_recovers() -> None:
    net = Network()
    house = net.member("house", core=True, segment_lifetime_s=LIFETIME)
    alice, bob, carol = (net.member(it, replicas=1) for it in ("alice", "bob", "carol"))
    for child in alice, bob, carol:
        net.link(house, child)
    clock = Hook("clock", "if (clock == CLOCK_REALTIME) time->tv_sec += *dial;")
    for replica in house.replicas:
        replica.env = {it: clock.env[it] for it in ("LD_PRELOAD", "DIAL")}
    net.start()
    wait_for_paths(alice, bob)
    address = bob.receive()
    must_send(alice, address)

    for replica in house.replicas:
        replica.kill()
    clock.set(0 if CONTROL else 3600)
    for replica in house.replicas:
        replica.start()
    wait("house's stores", lambda: all(it.metric("tessa_store_ready") for it in house.replicas))
    time.sleep(5)
    clock.set(0)
    time.sleep(LIFETIME + 5)
    outcome = alice.send(address, "--timeout 15")
    health = {it.health() for member in net.members for it in member.replicas}
    judge(outcome != "acknowledged", f"25 to 40 s after the clocks were set: {outcome}; /health: {health}")
