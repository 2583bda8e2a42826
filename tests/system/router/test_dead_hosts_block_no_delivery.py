"""Packets to dead hosts hold up none to a live one.

A neighbour sends 6,000 packets a second to 100 hosts of our network that are switched off, and 100 to a live one. The
live host must get its packets. Control: the same load, but the 100 hosts answer ARP.
"""

import time
from time import monotonic

from harness.commands import ip
from harness.packets import datagram, segment
from harness.routers import Member, inside, link
from harness.setting import CONTROL
from harness.stand_ins import Asker, Host, Neighbour
from harness.timing import sleep_until, within
from harness.verdict import fault, held, need


def test_dead_hosts_block_no_delivery() -> None:
    ip(
        "netns add hosts",
        "link add lan type veth peer name lan netns hosts",
        "addr add 10.0.0.1/24 dev lan",
        "link set lan up",
        "-n hosts addr add 10.0.0.2/24 dev lan",
        "-n hosts link set lan up",
    )
    others = [f"10.0.0.{100 + each}" for each in range(100)]
    if CONTROL:
        ip(*(f"-n hosts addr add {each}/24 dev lan" for each in others))
    member = Member(1, link(1, 2), host="10.0.0.1").start()
    neighbour, asker = Neighbour(2, member), Asker(member)
    with inside("hosts"):
        live = Host(member, host="10.0.0.2")
    member.await_up(2)

    path = segment(neighbour.member, member, at=1)
    to_live = datagram(neighbour.address, live.address, path, b"payment")
    to_others = [datagram(neighbour.address, (1, each, 40000), path, bytes(1300)) for each in others]
    need(
        within(3, lambda: live.data() or neighbour.transmit(to_live), gap=0.1), "nothing reaches the live host at first"
    )
    time.sleep(0.3)

    began, TICKS = monotonic(), 1000
    for tick in range(TICKS):
        sleep_until(began + tick / 100)
        neighbour.transmit(to_live)
        for each in range(60):
            neighbour.transmit(to_others[(tick * 60 + each) % len(to_others)])
    time.sleep(0.5)

    dropped = member.metric('tessa_packets_dropped_total{reason="no_host"}') or 0
    need(
        monotonic() - began < 12 and member.metric("tessa_packets_delivered_total") + dropped > 0.99 * 61 * TICKS,
        "the load did not reach the router",
    )
    got = len(live.data(since=began))
    unsent = member.metric('tessa_packets_dropped_total{reason="not_sent"}')
    asked = {at for at in list(asker.asked.values()) if began < at < began + 10}
    answered = asked & {each.asked_at for each in asker.reports}
    said = (
        f"the live host got {got} of its {TICKS} packets, and a replica answers to {len(answered)} of {len(asked)} questions; "
        f"the router counts {unsent} as not_sent; /health: {member.page('/health')}"
    )
    held(said) if got >= 0.98 * TICKS else fault(said)
