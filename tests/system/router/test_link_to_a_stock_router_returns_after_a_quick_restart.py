"""A router is restarted after 1 s, as its systemd unit does, beside a stock router. The link must return.

Control: the restart takes 4 s, so the neighbour's session has run out.
"""

import time

from harness.routers import Member, link
from harness.setting import CONTROL
from harness.stand_ins import UP, Host, Neighbour
from harness.timing import within
from harness.verdict import fault, held, need


def test_link_to_a_stock_router_returns_after_a_quick_restart() -> None:
    member = Member(1, link(1, 2)).start()
    neighbour, host = Neighbour(2, member, stock=True), Host(member)
    member.await_up(2)
    need(
        within(5, lambda: neighbour.state == UP, gap=0.02) and host.reaches(neighbour),
        "nothing crosses the link at first",
    )
    time.sleep(2)

    last = neighbour.heard_at
    within(2, lambda: neighbour.heard_at > last, gap=0.005)
    member.stop()
    time.sleep(4 if CONTROL else 1)
    member.start()

    took = within(20, lambda: member.state(2) == "up" and neighbour.state == UP, gap=0.1)
    if took and host.reaches(neighbour):
        held(f"the link carried packets again {took:.1f} s after the restart")
    fault(
        f"20 s after a restart of 1 s the link is {member.state(2)}, though keepalives pass both ways: {member.page('/health')}"
    )
