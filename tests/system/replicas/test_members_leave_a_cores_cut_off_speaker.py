"""New hosts get paths while a core's speaker is cut off from its two siblings (B4, L6).

Routers and hosts still reach all three. It can hold by chance. The control kills that replica instead.
"""

import time

import pytest

from harness.setting import CONTROL
from harness.spaces import Network, must_send, part, wait_for_paths
from harness.timing import sample, tally
from harness.verdict import fault, held, say


@pytest.mark.long
def test_members_leave_a_cores_cut_off_speaker() -> None:
    net = Network()
    core, a, b = net.member("K", core=True), net.member("A"), net.member("B")
    net.link(core, a), net.link(core, b)
    net.start()
    wait_for_paths(a, b)
    address = b.receive()
    must_send(a, address)
    time.sleep(3)

    lone = core.speakers()[0]
    if CONTROL:
        lone.kill()
    else:
        part([lone], [it for it in core.replicas if it is not lone])
    time.sleep(10)
    outcomes = sample(lambda: a.send(address), 25, gap=1)
    say(f"/health at A: {[it.health() for it in a.replicas]}")
    if set(outcomes) != {"acknowledged"}:
        fault(f"from 10 to 35 s after the cut: {tally(outcomes)}")
    held(tally(outcomes))
