"""A retry leaves out no core that is about to answer.

A and B are each children of both cores, which lose the link between them. A's replica has been idle. B4: each core
answers in part after 0.7 s, so the first answer at A must have the segments of both. The control cuts nothing.
"""

import time

import pytest

from harness.segments import ANY_CORE
from harness.setting import CONTROL
from harness.spaces import Network, wait_for_paths, wait_for_segments
from harness.verdict import Fault, fault, held


@pytest.mark.xfail(raises=Fault, strict=False, reason="STO-84: now and then a core is left out")
def test_first_answer_has_the_segments_of_both_parted_cores() -> None:
    net = Network()
    k1, k2 = net.member("K1", core=True), net.member("K2", core=True)
    a, b = net.member("A"), net.member("B")
    between_cores = net.link(k1, k2)
    net.link(k1, a, latency_ms=1), net.link(k2, a, latency_ms=10)
    saved = {(net.link(core, b).number,) for core in (k1, k2)}
    net.start()
    wait_for_segments(k2.replicas[0], k2, b), wait_for_segments(k1.replicas[0], k1, b)
    wait_for_paths(a, k2, 2)
    if not CONTROL:
        between_cores.cut()
    time.sleep(7)

    until = time.monotonic() + 10
    while (answer := a.replicas[0].ask(ANY_CORE, b)).status != "ok" and time.monotonic() < until:
        time.sleep(0.3)
    (held if saved <= set(answer.segments) else fault)(f"the first answer is {answer}")
