"""A fresh gRPC lookup that is retried as told is answered by a replica that keeps pausing (L6).

A's core is 340 ms away, there and back. A's replica is paused for 0.2 s in every 0.9 s, and is otherwise idle. The
control has no pauses.
"""

import time

from harness.segments import ANY_CORE
from harness.setting import CONTROL
from harness.slow import lengthen, stutter
from harness.spaces import Network, wait_for_paths, wait_for_segments
from harness.verdict import fault, held


def test_fresh_lookup_is_answered_despite_hiccups() -> None:
    net = Network()
    core, a, b = net.member("K", core=True, replicas=1), net.member("A", replicas=1), net.member("B", replicas=1)
    lengthen(net.link(core, a), 0.17)
    net.link(core, b)
    net.start()
    wait_for_paths(a, b)
    replica = a.replicas[0]
    wait_for_segments(replica, ANY_CORE, b)
    if not CONTROL:
        stutter(replica, 0.2, 0.7)
    time.sleep(4)
    for _ in range(3):
        answer = replica.ask_patiently(ANY_CORE, b, fresh=True, seconds=10)
        if answer.status != "ok":
            fault(f"a fresh lookup was still {answer} after 10 s of retries")
        time.sleep(2)
    held(f"fresh lookups are answered: {answer}")
