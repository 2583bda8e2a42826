"""A carrier's site fails. 8 s later one router and one replica are back, the replica on a new, empty disk. The router
with the only link to the child B stays dead, and B has long signed that link down.

No lookup may give the link. Control: the replica keeps its disk.
"""

import shutil
import time

import pytest

from harness.segments import ANY_CORE
from harness.setting import CONTROL
from harness.spaces import Network, wait_for_paths
from harness.timing import sample
from harness.verdict import fault, held, need, say


@pytest.mark.long
def test_replica_on_an_empty_disk_vouches_for_no_dead_link() -> None:
    net = Network()
    core = net.member("K", core=True)
    a, carrier, b = net.member("A", replicas=1), net.member("M", routers=2), net.member("B", replicas=1)
    net.link(core, a), net.link(core, carrier)
    dead = net.link(carrier.routers[1], b)
    net.start()
    wait_for_paths(a, b)
    time.sleep(2)

    for node in carrier.nodes:
        node.kill()
    failed = time.monotonic()
    time.sleep(8)
    need(b.replicas[0].status().get("links_down") == [dead.number], "B has not revoked the link")
    if not CONTROL:
        shutil.rmtree(carrier.replicas[0].data)
    carrier.routers[0].start(), carrier.replicas[0].start()

    def look():
        return time.monotonic() - failed, a.replicas[0].ask(ANY_CORE, b, fresh=True), a.paths(b, "--fresh --timeout 1")

    wrong = [it for it in sample(look, 38, gap=0.5) if it[1].segments or it[2].paths]
    say(f"M lists {carrier.replicas[0].status().get('links_down')} as down")
    if wrong:
        (first, *_), (_, answer, paths), (last, *_) = wrong[0], wrong[len(wrong) // 2], wrong[-1]
        fault(f"from {first:.0f} to {last:.0f} s after link {dead.number} died, gRPC gave {answer}, and tessa {paths}")
    held("the link was in no answer")
