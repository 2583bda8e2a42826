"""A follower is cut off while 100 MiB are stored, and then catches up over a line of 100 Mbit/s. `tessa gateway status`
must not exit with 0 meanwhile, since the operator then touches the next seat (GP-9). Control: it was stopped instead.
"""

import http.client
import time

import pytest

from harness.applications import Application
from harness.commands import tessa
from harness.firewall import drop, heal
from harness.gateways import Gateway, start_network
from harness.groups import Group
from harness.setting import CONTROL
from harness.timing import wait_for, within
from harness.verdict import Fault, judge, need


@pytest.mark.long
@pytest.mark.xfail(raises=Fault, strict=False, reason="GP-9: rarely, a seat that is behind is called fit")
def test_seat_that_catches_up_is_not_fit() -> None:
    start_network()
    bob, carol, group = Gateway("bob", Application()), Gateway("carol", start=False), Group("alice").found()
    leader, (behind, other) = group.leader(), group.followers()
    leader.warm(bob)
    behind.stop() if CONTROL else drop(f"tcp dport {behind.group_port}")
    for number in range(100):
        connection = http.client.HTTPConnection("127.0.0.1", leader.port, timeout=90)
        target = leader.target(carol, deadline=time.time() + 3600, wait="0")
        connection.request("POST", target, bytes(1 << 20), leader.log_header() | {"Idempotency-Key": f"{number}"})
        need(connection.getresponse().status == 202, "a message was not stored")
    group.limit_lines(100)
    behind.start() if CONTROL else heal()

    def whole():
        status = tessa(f"gateway status --at 127.0.0.1:{leader.port}", check=False)
        return status.returncode == 0 and status.stdout

    shown = wait_for(whole, 90, "a whole group")
    other.stop()
    pause = within(60, lambda: leader.post(bob, f"key-{time.monotonic()}").status == 200) or 60
    judge(pause > 2, f"status said `{shown}`; after a stop of the other follower, a payment took {pause:.1f} s")
