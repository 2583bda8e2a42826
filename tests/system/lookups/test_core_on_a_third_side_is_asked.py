"""A lookup finds a segment on whichever side of a partition of the cores has it (B4, L6).

A is a child of five cores, and B of the last. Two cuts leave three sides: K1, K2 to K4, and K5. The control cuts off K5
alone.
"""

import time

import pytest

from harness.setting import CONTROL
from harness.spaces import Network, must_send, wait_for_paths
from harness.timing import sample, tally
from harness.verdict import fault, held


@pytest.mark.long
def test_core_on_a_third_side_is_asked() -> None:
    net = Network()
    cores = [net.member(f"K{n}", core=True, replicas=1) for n in range(1, 6)]
    a, b = net.member("A", replicas=1), net.member("B", replicas=1)
    first, *_ = [net.link(cores[n], cores[n + 1]) for n in range(3)]
    last = net.link(cores[0], cores[4])
    for n, core in enumerate(cores):
        net.link(core, a, latency_ms=1 + 5 * n)
    net.link(cores[4], b)
    net.start()
    wait_for_paths(a, b, 5)
    address = b.receive()
    must_send(a, address)
    last.cut()
    if not CONTROL:
        first.cut()
    time.sleep(8)

    outcomes = sample(lambda: a.send(address), 20, gap=1)
    if outcomes[-1] != "acknowledged":
        fault(f"expected payments by K5, A's and B's common parent; got {tally(outcomes)}")
    held(tally(outcomes))
