"""A link joins whenever its device appears.

A link between link-local addresses, `[fe80::1%wan]`. The device appears after the router's start; later it is made
anew. The link must join each time. Control: the device is there from the start, and only its address comes and goes.
"""

import socket
import time

from harness.commands import ip
from harness.routers import Member, inside, link
from harness.setting import CONTROL
from harness.stand_ins import Host, Neighbour
from harness.timing import within
from harness.verdict import fault, held, need


def make_device():
    ip(
        "link add wan type veth peer name wan netns far",
        "link set wan addrgenmode none",
        "link set wan up",
        "-n far link set wan addrgenmode none",
        "-n far link set wan up",
        "-n far addr add fe80::2/64 dev wan nodad",
    )


def test_link_local_link_joins_when_its_device_appears() -> None:
    def joins():
        """Gives the device its address, and a new device a neighbour at the other end."""
        ip("addr add fe80::1/64 dev wan nodad")
        with inside("far"):
            zone = socket.if_nametoindex("wan")
            if zone not in neighbours:
                neighbours[zone] = Neighbour(
                    2, member, local=("fe80::2", 50000, 0, zone), remote=("fe80::1", 50000, 0, zone)
                )
        return within(10, lambda: member.state(2) == "up", gap=0.02) and host.reaches(neighbours[zone])

    ip("netns add far")
    neighbours, faults = {}, []
    if CONTROL:
        make_device()
    member = Member(1, link(1, 2, "[fe80::1%wan]:50000", "[fe80::2%wan]:50000")).start()
    host = Host(member)
    time.sleep(1)
    if not CONTROL:
        make_device()
    if not joins():
        faults.append(f"10 s after the device appeared: {member.page('/health')}")
        member.stop()
        member.start().await_up(2)

    ip("addr del fe80::1/64 dev wan" if CONTROL else "link del wan")
    need(within(5, lambda: member.state(2) == "down", gap=0.02), "the link did not go down")
    if not CONTROL:
        make_device()
    if not joins():
        faults.append(f"10 s after it was made anew: {member.page('/health')}")
    fault("; ".join(faults)) if faults else held("the link joined both times")
