"""A repaired link is used although the sender's replicas are dead.

A < K > B. The link K-B is drained and cut, A's replicas are killed, and the link is repaired. L10: a gateway in A holds
a path that works again, and must use it. While the link forwards but is still drained, it must not (F4). The control
leaves A's replicas running.
"""

import signal
import time

import pytest

from harness.setting import CONTROL
from harness.spaces import Network, wait_for_paths
from harness.timing import sample, tally
from harness.verdict import fault, held


@pytest.mark.long
def test_repaired_link_is_used_without_replicas() -> None:
    net = Network()
    core = net.member("K", core=True)
    a, b = net.member("A"), net.member("B")
    net.link(core, a)
    above_b = net.link(core, b)
    net.start()
    wait_for_paths(a, b)
    address = b.receive()

    def pay():
        return post()["outcome"]

    post = a.gateway(address, timeout=2)
    b.settings["drained"] = [above_b.number]
    b.reload()
    time.sleep(3)
    above_b.cut()
    time.sleep(8)
    if not CONTROL:
        for replica in a.replicas:
            replica.stop(signal.SIGKILL)
    for router in above_b.ends:
        router.heal()
    time.sleep(6)
    if "acknowledged" in (drained := sample(pay, 4)):
        fault(f"expected no payment over the drained link; got {tally(drained)}")
    b.settings["drained"] = []
    b.reload()
    time.sleep(5)
    after = sample(pay, 10)
    if set(after[1:]) != {"acknowledged"}:
        fault(f"expected payments from 5 s after the repair; got {tally(after)}")
    held(f"payments after the repair: {tally(after)}")
