"""A link on a wildcard address is not tied to the wrong source.

A link with `"local": ":50000"`. The router starts while the line has no address yet and a default route exists. Once
the line has its address, the link must join. Control: the address is there from the start.
"""

import signal
import time

from harness.commands import ip
from harness.routers import Member, inside, link
from harness.setting import CONTROL
from harness.stand_ins import Host, Neighbour
from harness.timing import within
from harness.verdict import fault, held

ADDRESS = "addr add 10.0.0.1/24 dev wan"


def test_wildcard_link_joins_when_its_address_appears() -> None:
    ip(
        "netns add far",
        "link add wan type veth peer name wan netns far",
        "link set wan up",
        "-n far addr add 10.0.0.2/24 dev wan",
        "-n far link set wan up",
        "link add office type veth peer name office netns far",
        "addr add 10.9.0.1/24 dev office",
        "link set office up",
        "-n far link set office up",
        "route add default dev office",
    )
    if CONTROL:
        ip(ADDRESS)
    member = Member(1, link(1, 2, ":50000", "10.0.0.2:50000")).start()
    host = Host(member)
    time.sleep(1)
    if not CONTROL:
        ip(ADDRESS)
    with inside("far"):
        neighbour = Neighbour(2, member, local=("10.0.0.2", 50000), remote=("10.0.0.1", 50000))

    if (took := within(10, lambda: member.state(2) == "up", gap=0.02)) and host.reaches(neighbour):
        held(f"the link joined after {took:.1f} s")
    health = member.page("/health")
    member.signal(signal.SIGHUP)
    reloaded = "mends it" if within(5, lambda: member.state(2) == "up", gap=0.02) else "does not help"
    member.stop()
    member.start().await_up(2)
    fault(
        f"the link is down 10 s after its line got 10.0.0.1; the neighbour gets datagrams from {sorted(neighbour.strangers)}; "
        f"SIGHUP {reloaded}, a restart does; /health: {health}"
    )
