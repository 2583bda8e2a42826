"""A lookup leaves a dead link within 5 s, also for one that was in doubt for long (L6).

A has two links to its core. While the second is cut, the first drops large packets for 70 s. Both recover, and 15 s
later the second begins to pass only keepalives. The control leaves out the earlier trouble, and hits the link that is
in use.
"""

import time

import pytest

from harness.segments import ANY_CORE
from harness.setting import CONTROL
from harness.spaces import Network, wait_for_paths, wait_for_segments
from harness.timing import sample
from harness.verdict import fault, held


@pytest.mark.long
def test_old_doubts_keep_no_lookup_on_a_dead_link() -> None:
    net = Network()
    core = net.member("K", core=True, bundles=False)
    a, b, c = (net.member(name, replicas=1, bundles=False) for name in "ABC")
    first, second = net.link(core, a, latency_ms=1), net.link(core, a, latency_ms=10)
    for to in (b, c) * 4:
        net.link(core, to)
    net.start()
    wait_for_paths(a, core, 2)
    for to in (b, c):
        wait_for_segments(core.replicas[0], ANY_CORE, to, 4)
    time.sleep(4)
    if not CONTROL:
        second.cut()
        time.sleep(3)
        first.cut("meta length gt 1200")
        sample(lambda: a.replicas[0].ask(ANY_CORE, b, fresh=True), 70)
        for router in first.ends:
            router.heal()
    time.sleep(15)
    wait_for_paths(a, b, 8)

    (first if CONTROL else second).cut("meta length gt 150")
    found = a.paths(c, "--timeout 20")
    if found.seconds > 5 or not found.paths:
        fault(f"expected paths within 5 s over the sound link; {len(found.paths)} came after {found.seconds:.1f} s")
    held(f"paths came after {found.seconds:.1f} s")
