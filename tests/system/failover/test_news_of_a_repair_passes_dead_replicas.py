"""A gateway uses a repaired link although only its two ends know of the repair (L10, F6).

A < K > T > U > V > B, and K has four more members, its hubs. T-U is cut and later repaired. Meanwhile K and V have lost
their replicas. In the control K has three other members, so that A has a way to T.
"""

import signal
import time

import pytest

from harness.setting import CONTROL
from harness.spaces import Network, wait_for_paths
from harness.timing import sample, tally
from harness.verdict import fault, held


@pytest.mark.long
def test_news_of_a_repair_passes_dead_replicas() -> None:
    net = Network()
    core = net.member("K", core=True, replicas=1)
    hubs = [net.member(f"H{number}", replicas=1) for number in range(3 if CONTROL else 4)]
    a, t, u, v, b = (net.member(name, replicas=1) for name in "ATUVB")
    for member in (*hubs, a, t):
        net.link(core, member)
    middle = net.link(t, u)
    net.link(u, v), net.link(v, b)
    net.start()
    wait_for_paths(a, b)
    address = b.receive()
    post = a.gateway(address, timeout=2)
    time.sleep(4)
    middle.cut()
    time.sleep(8)
    for member in (core, v):
        member.replicas[0].stop(signal.SIGKILL)
    time.sleep(4)
    for router in middle.ends:
        router.heal()
    time.sleep(7)
    after = sample(lambda: post()["outcome"], 5 if CONTROL else 30)
    if set(after[1:]) != {"acknowledged"}:
        fault(f"from 7 s after the repair: {tally(after)}")
    held(f"payments after the repair: {tally(after)}")
