"""`nodes.router-A.metrics` is changed, and the router gets SIGHUP.

It must serve its pages there, or raise an alarm that says why not. Control: it is restarted instead.
"""

import json
import signal

from harness.routers import Member, link
from harness.setting import CONTROL
from harness.stand_ins import Host, Neighbour
from harness.timing import within
from harness.verdict import fault, held, need


def test_router_takes_up_a_new_metrics_address() -> None:
    member = Member(1, link(1, 2)).start()
    neighbour, host = Neighbour(2, member), Host(member)
    member.await_up(2)
    old, member.pages = member.pages, (member.host, 9102)
    member.settings["metrics"] = "%s:%d" % member.pages
    member.save_settings()
    if CONTROL:
        member.stop()
        member.start()
    else:
        member.signal(signal.SIGHUP)

    moved = within(5, lambda: member.page("/health"), gap=0.02)
    need(host.reaches(neighbour, 10), "nothing crosses the link")
    if moved:
        held("the pages are at the new address")
    health = member.page("/health", address=old)
    if health and "metrics" in health:
        held(f"an alarm says why they are not: {health}")
    fault(
        f"nothing listens at the new address; the old one says {health!r}, and the log ends with "
        f"{json.loads(member.log().splitlines()[-1]).get('message')!r}"
    )
