"""A replica reaches its core by a sound carrier once the other has become too slow for any lookup (L3).

north and south are children of house, as is bob. alice is a child of both, and north announces the lesser latency.
What she sends to north is delayed by 50 ms more each second, as by a queue that grows, up to 2.5 s.
Nothing is lost. Control: the whole delay comes at once.
"""

import select
import time
from queue import Queue

import pytest

from failover.carrier import HUB, NORTH, SOUTH
from harness.domains import Network
from harness.gateways import MEMBERS
from harness.setting import CONTROL
from harness.stand_ins import udp_socket
from harness.timing import Later, sample, sleep_until, wait
from harness.verdict import judge

GROWTH, LONGEST = 0.05, 2.5


@pytest.mark.long
def test_replica_leaves_a_carrier_that_grows_slow() -> None:
    def carry() -> None:
        while True:
            for end in select.select([near, far], [], [])[0]:
                data, now = end.recv(65536), time.monotonic()
                if end is far:
                    near.sendto(data, ("127.1.1.2", 50000))
                elif now < slow_from:
                    line.put((now, data))
                else:
                    line.put((now + (LONGEST if CONTROL else min(LONGEST, GROWTH * (now - slow_from))), data))

    def deliver() -> None:
        for due, data in iter(line.get, None):
            sleep_until(due)
            far.sendto(data, ("127.1.1.1", 50000))

    net, slow_from, line = Network(), float("inf"), Queue[tuple[float, bytes]]()
    house, north, south = net.add("house", HUB, core=True), net.add("north", NORTH), net.add("south", SOUTH)
    alice, bob = (net.add(it, MEMBERS[it]) for it in ("alice", "bob"))
    for upper, lower in (north, alice), (south, alice), (house, north), (house, south), (house, bob):
        net.link(upper, "child", lower)
    south.settings = {"latency_ms": {"2": 10}}
    near, far = udp_socket(("127.1.1.3", 50000)), udp_socket(("127.1.1.4", 50000))
    for member, end in (alice, near), (north, far):
        member.interfaces["1"]["underlay"]["remote"] = "%s:%d" % end.getsockname()
    Later(carry)
    Later(deliver)
    net.found(house)
    net.start()
    wait("paths", lambda: alice.reaches(bob, [north, south]))

    slow_from = time.monotonic() + 3
    sample(lambda: alice.reaches(bob), 8 + LONGEST / GROWTH, 0.3)
    answered = sample(lambda: alice.reaches(bob), 15, 0.3)
    words = f"{sum(answered)} of {len(answered)} lookups are answered once the delay is steady"
    judge(2 * sum(answered) < len(answered), f"{words}; /health: {alice.page('/health')}")
