"""A gateway uses a repaired link although the core that would tell it is dead (L10, F6).

A < K = L > B. The link L-B is cut, K's replicas are killed, and the link is repaired and signed up. The control leaves
K's replicas running.
"""

import signal
import time

import pytest

from harness.setting import CONTROL
from harness.spaces import Network, wait_for_paths
from harness.timing import sample, tally
from harness.verdict import fault, held


def kill(member):
    for replica in member.replicas:
        replica.stop(signal.SIGKILL)


@pytest.mark.long
def test_repaired_link_is_used_behind_a_dead_core() -> None:
    net = Network()
    near, far = net.member("K", core=True), net.member("L", core=True)
    a, b = net.member("A"), net.member("B")
    net.link(near, a)
    net.link(near, far)
    above_b = net.link(far, b)
    net.start()
    wait_for_paths(a, b)
    address = b.receive()

    def pay():
        return post()["outcome"]

    post = a.gateway(address, timeout=2)
    above_b.cut()
    time.sleep(8)
    if not CONTROL:
        kill(near)
    for router in above_b.ends:
        router.heal()
    time.sleep(7)
    after = sample(pay, 5 if CONTROL else 25)
    if set(after[1:]) != {"acknowledged"}:
        kill(a)
        time.sleep(6)
        fault(f"from 7 s after the repair: {tally(after)}; once A's replicas were dead too: {tally(sample(pay, 3))}")
    held(f"payments after the repair: {tally(after)}")
