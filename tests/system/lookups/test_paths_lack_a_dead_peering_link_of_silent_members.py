"""A dead peering link leaves lookups although neither end can say so.

M and N peer, and are the parents of A and B. The replicas of M and N stall, and then their peering link is cut. L1: B7
holds however long a replica stalls. A link that neither end vouches for must be left out of `tessa paths`. In the
control the replicas run.
"""

import signal
import time

import pytest

from harness.setting import CONTROL
from harness.spaces import Network, must_send, wait_for_paths
from harness.timing import sample, tally
from harness.verdict import fault, held, say, unsure


@pytest.mark.long
def test_paths_lack_a_dead_peering_link_of_silent_members() -> None:
    net = Network()
    core = net.member("K", core=True)
    m, n = net.member("M", replicas=1), net.member("N", replicas=1)
    a, b = net.member("A"), net.member("B")
    net.link(core, m), net.link(core, n), net.link(m, a), net.link(n, b)
    peering = net.link(m, n, "peer")
    net.start()
    if not any(peering.number in path for path in wait_for_paths(a, b, 2).paths):
        unsure("there is no path over the peering link")
    must_send(a, b.receive())
    if not CONTROL:
        for replica in m.replicas + n.replicas:
            replica.process.send_signal(signal.SIGSTOP)
    peering.cut()
    time.sleep(10)

    found = sample(lambda: a.paths(b, "--fresh"), 20, gap=1)
    say(tally(found))
    if not all(it.paths for it in found):
        unsure(f"lookups fail: {tally(found)}")
    if wrong := [it for it in found if any(peering.number in path for path in it.paths)]:
        fault(
            f"expected link {peering.number} to be gone; 10 to 30 s after the cut {len(wrong)} of {len(found)} "
            f"lookups gave it: {tally(wrong)}"
        )
    held(f"the link is in none of {len(found)} answers")
