"""The one replica that still hears the router speaks, although it has given way before (S6, L6).

A core's first replica keeps stalling, and gives way. Then its siblings lose the router. In the control the stalls are
as long, but too rare to give way for.
"""

import time

import pytest

from harness.setting import CONTROL
from harness.slow import stutter
from harness.spaces import Network, wait_for_paths
from harness.timing import wait_for
from harness.verdict import fault, held, say


@pytest.mark.long
def test_limping_replica_speaks_if_the_others_are_deaf() -> None:
    net = Network()
    core, a, b = net.member("K", core=True), net.member("A", replicas=1), net.member("B", replicas=1)
    net.link(core, a), net.link(core, b)
    net.start()
    wait_for_paths(a, b)
    limping, *siblings = core.replicas
    time.sleep(12)
    stutter(limping, 1.1, 7 if CONTROL else 1.5)
    if CONTROL:
        time.sleep(12)
    else:
        wait_for(lambda: "keeps stalling" in limping.health(), 60, "the first replica to give way", gap=0.1)
    for sibling in siblings:
        sibling.drop(f"ip saddr {core.routers[0].ip}")
    time.sleep(8)
    found = a.paths(b, "--fresh --timeout 10")
    say(f"speakers: {[it.name for it in core.speakers()]}")
    if not found.paths:
        fault(f"no path from 8 to 18 s after the last fault: {found}")
    held(f"{found} after {found.seconds:.1f} s")
