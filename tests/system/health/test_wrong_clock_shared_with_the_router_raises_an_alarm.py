"""A wrong clock raises an alarm although all of a member's machines share it (S7).

A core's replicas and its router come up 7 hours ahead. Two neighbours have the right time. The control leaves the
router's clock right.
"""

import glob
import time

from harness.setting import CONTROL
from harness.spaces import Network, wait_for_paths
from harness.timing import wait_for
from harness.verdict import fault, held, say, unsure


def test_wrong_clock_shared_with_the_router_raises_an_alarm() -> None:
    library = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1") or unsure("libfaketime is not installed")
    net = Network()
    core = net.member("K", core=True)
    a, b = net.member("A"), net.member("B")
    net.link(core, a), net.link(core, b)
    net.start()
    wait_for_paths(a, b)

    core.stop()
    for node in core.replicas if CONTROL else core.nodes:
        node.env = {"LD_PRELOAD": library[0], "FAKETIME": f"+{7 * 3600}", "FAKETIME_DONT_FAKE_MONOTONIC": 1}
    core.start()
    wait_for(lambda: all(it.page("health") for it in core.nodes), 10, "the restarted core", gap=0.1)
    time.sleep(5)
    alarmed = wait_for(lambda: any("clock" in it.page("health") for it in core.nodes), 45, gap=0.1)

    found = a.paths(b, "--fresh --timeout 2")
    pages = {it.space: it.page("health").strip() for member in net.members for it in member.nodes}
    say(f"A to B: {found}\n  {pages}")
    if not alarmed:
        fault(
            f"expected a clock alarm at the core; after 50 s its pages say {pages['K-control-1']!r}, and A to B: {found}"
        )
    held(f"the core alarms: {pages['K-control-1']}")
