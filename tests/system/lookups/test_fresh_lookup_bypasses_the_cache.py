"""`paths --fresh` is never answered from a cache, although a core says busy.

A is under K, and eight members under L, 300 ms there and back. Each of the eight gains a second link. The replicas of A
and K are paused for 80 ms about once a second. The control has no pauses.
"""

import time

import pytest

from harness.segments import ANY_CORE
from harness.setting import CONTROL
from harness.slow import lengthen, stutter
from harness.spaces import Network, wait_for_paths, wait_for_segments
from harness.verdict import fault, held, say


@pytest.mark.long
def test_fresh_lookup_bypasses_the_cache() -> None:
    net = Network()
    near, far = (net.member(name, core=True, replicas=1) for name in "KL")
    a, *others = (net.member(name, replicas=1) for name in "ABCDEFGHI")
    net.link(near, a)
    lengthen(net.link(near, far), 0.15)
    for member in others:
        net.link(far, member)
        net.link(far, member).cut()
    net.start()
    for member in others:
        wait_for_paths(a, member)
    time.sleep(7)
    for member in others:
        a.paths(member, "--fresh")
    for member in (far, *others):
        member.routers[0].heal()
    for member in others:
        wait_for_segments(far.replicas[0], ANY_CORE, member, 2)
    if not CONTROL:
        stutter(near.replicas[0], 0.08, 1.0), stutter(a.replicas[0], 0.08, 1.2)
    time.sleep(3)
    found = []
    for member in others:
        for _ in range(4):
            found.append(a.paths(member, "--fresh"))
            time.sleep(0.3)
        say(f"{member.name}: {[(len(it.paths), round(it.seconds, 2), it.error) for it in found[-4:]]}")
    old = [it for it in found if len(it.paths) == 1]
    at_once = sum(it.seconds < 0.25 for it in found)
    (fault if old else held)(
        f"{len(old)} of {len(found)} fresh lookups lack a saved segment; {at_once} took under a round trip"
    )
