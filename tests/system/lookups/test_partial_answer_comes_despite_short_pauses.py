"""A replica that keeps pausing still gives a partial answer, with the paths through the sound core (L6).

A and B are under two cores, one of which has lost its majority. A's replica is paused for 80 ms in every 0.6 s. The
control has no pauses.
"""

import time

from harness.setting import CONTROL
from harness.slow import stutter
from harness.spaces import Network, wait_for_paths
from harness.timing import tally
from harness.verdict import fault, held


def test_partial_answer_comes_despite_short_pauses() -> None:
    net = Network()
    sound, broken = net.member("K", core=True, replicas=1), net.member("L", core=True)
    a, b = net.member("A", replicas=1), net.member("B", replicas=1)
    net.link(sound, broken)
    for member in (a, b):
        net.link(sound, member), net.link(broken, member)
    net.start()
    wait_for_paths(b, a, 4)
    address = b.receive()
    time.sleep(8)
    for replica in broken.replicas[1:]:
        replica.kill()
    if not CONTROL:
        stutter(a.replicas[0], 0.08, 0.52)
    time.sleep(6)
    outcomes = [a.send(address) for _ in range(4)]
    if set(outcomes) != {"acknowledged"}:
        fault(f"four new hosts, from 6 s after the kills: {tally(outcomes)}")
    held(tally(outcomes))
