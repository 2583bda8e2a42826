"""A sound line that nobody uses shows no loss.

A's line carries 128 kbit/s, and its queue holds 25 ms more than one datagram. Nothing crosses it but what the routers and
replicas send by themselves. `tessa_link_loss_ratio` is the share that the line itself loses; what a full queue drops
belongs in `tessa_link_congestion_loss_ratio` (docs/operate/links.md). The control has a line of 10 Mbit/s.
"""

import re
import time

import pytest

from harness.setting import CONTROL
from harness.spaces import Network, wait_for_paths
from harness.timing import sample
from harness.verdict import Fault, judge, need, say

KBIT = 10_000 if CONTROL else 128
# From this share on, the manual calls a loss a fault.
LIMIT = 0.005


@pytest.mark.long
@pytest.mark.xfail(raises=Fault, strict=False, reason="CT-1: the router's own reports overflow the queue")
def test_idle_thin_line_shows_no_loss() -> None:
    net = Network()
    core, a = net.member("K", core=True, replicas=1), net.member("A", replicas=1)
    line = net.link(core, a)
    net.start()
    wait_for_paths(a, core)
    time.sleep(5)
    for router in line.ends:
        router.run(f"tc qdisc add dev l{line.number} root tbf rate {KBIT}kbit burst 1600 latency 25ms")

    def ratio() -> float:
        found = re.findall(r"^tessa_link_loss_ratio{.*} (\S+)$", a.routers[0].page("metrics"), re.M)
        return max(map(float, found), default=-1)

    time.sleep(15)
    ratios = sorted(sample(ratio, 30, 1))
    need(ratios[-1] >= 0, "the router measured nothing")
    median, queue = ratios[len(ratios) // 2], line.ends[0].run(f"tc -s qdisc show dev l{line.number}")
    say(f"the line's queue at the core: {' '.join(queue.split())}")
    judge(
        median >= LIMIT,
        f"an idle line of {KBIT} kbit/s showed a loss of {100 * median:.1f}% (median of 30 s; at most {100 * ratios[-1]:.1f}%)",
    )
