"""A member with 36 links to its parent does not keep displacing its own connections (S12).

The control has 24 links.
"""

import time

from harness.segments import ANY_CORE
from harness.setting import CONTROL
from harness.spaces import Network, wait_for_paths
from harness.timing import sample, tally
from harness.verdict import fault, held, say


def test_many_links_to_one_neighbour_keep_their_connections() -> None:
    net = Network()
    core = net.member("K", core=True, replicas=1)
    a, b = net.member("A", replicas=1), net.member("B", replicas=1)
    net.link(core, b)
    for _ in range(24 if CONTROL else 36):
        net.link(core, a)
    net.start()
    wait_for_paths(a, b)
    time.sleep(8)

    replica = core.replicas[0]
    before = replica.metric("tessa_connections_opened_total")
    answers = sample(lambda: a.replicas[0].ask(ANY_CORE, b, fresh=True), 10)
    handshakes = replica.metric("tessa_connections_opened_total") - before
    say(f"lookups at A: {tally(answers)}; the core's /health: {replica.page('health').strip()}")
    if handshakes > 50:
        fault(f"{handshakes:.0f} handshakes in 10 s at the core, with no fault anywhere")
    held(f"{handshakes:.0f} handshakes in 10 s")
