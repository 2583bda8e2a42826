"""Payments pass again within 5 s of a core's return from a long pause (B11, L6).

The replica of a core with 16 children is paused for 26 s. Its socket overflows, and its segments of 20 s expire. The
control kills it and starts it again.
"""

import time

import pytest

from harness.setting import CONTROL
from harness.spaces import Network, wait_for_paths
from harness.timing import within
from harness.verdict import fault, held, say


@pytest.mark.long
def test_payments_resume_after_a_cores_long_pause() -> None:
    net = Network()
    core = net.member("K", core=True, replicas=1, segment_lifetime_s=20)
    children = [net.member(f"M{it}", replicas=1) for it in range(16)]
    for child in children:
        net.link(core, child)
    net.start()
    wait_for_paths(children[0], children[-1])
    payers = [children[it].gateway(children[-1 - it].receive(), timeout=0.5) for it in range(4)]
    time.sleep(3)

    replica = core.replicas[0]
    if CONTROL:
        replica.kill()
        time.sleep(26)
        replica.start()
    else:
        replica.signal("STOP")
        time.sleep(26)
        say(f"its socket: {replica.run('ss -Huam').split()[-1]}")
        replica.signal("CONT")
    took = within(25, lambda: all(pay()["outcome"] == "acknowledged" for pay in payers)) or 25
    if took > 5:
        fault(f"payments passed again {took:.1f} s after the replica's return")
    held(f"payments passed again after {took:.1f} s")
