"""Members report their links to a core that still runs.

B < M, and M is a child of three cores. The two that are nearest to M lose their replicas. A is the third's child. L6,
B4: M and B must report to the third core, or nobody vouches for the link between them, and no path leads to B. The
control stops only the nearest core's replica.
"""

import signal
import time

import pytest

from harness.setting import CONTROL
from harness.spaces import Network, wait_for_paths
from harness.timing import sample, tally
from harness.verdict import fault, held


@pytest.mark.long
def test_reports_pass_two_dead_cores() -> None:
    net = Network()
    cores = [net.member(f"K{n}", core=True, replicas=1) for n in (1, 2, 3)]
    a, middle, b = (net.member(name, replicas=1) for name in "AMB")
    for n, core in enumerate(cores):
        net.link(cores[n - 1], core), net.link(core, middle, latency_ms=1 + 5 * n)
    net.link(middle, b), net.link(cores[2], a)
    net.start()
    wait_for_paths(a, b, 3)
    # Members let go of the cores that they have dialled only to register.
    time.sleep(70)
    for core in cores[: 1 if CONTROL else 2]:
        core.replicas[0].stop(signal.SIGKILL)
    time.sleep(8)
    found = sample(lambda: bool(cores[2].replicas[0].ask_patiently(cores[2], b, fresh=True).segments), 10)
    if not all(found):
        fault(f"8 to 18 s after the fault, whether the third core gave its segment to B: {tally(found)}")
    held(f"the third core gave its segment to B {len(found)} times")
