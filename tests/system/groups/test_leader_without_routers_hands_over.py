"""A leader that reaches the other seats, but nothing of the network, hands over. One whose receiver is down does not.

Control: the leader is not cut off.
"""

import time

from harness.applications import Application
from harness.firewall import drop
from harness.gateways import Gateway, start_network
from harness.groups import Group
from harness.setting import CONTROL
from harness.verdict import judge_faults


def test_leader_without_routers_hands_over() -> None:
    start_network()
    group, bob = Group("alice").found(), Gateway("bob", Application())
    leader, seat = group.leader(), group.followers()[0]
    seat.warm(bob)
    term = seat.ask("GET", "/v1/group").body["term"]
    bob.kill()
    seat.post(bob, "while it is down", timeout=4)
    bob.start()
    seat.warm(bob)
    has_moved = seat.ask("GET", "/v1/group").body["term"] != term

    if not CONTROL:
        port = leader.address.rpartition(":")[2].partition("/")[0]
        drop(f"udp sport {port}", f"udp dport {port}")
    began, reply = time.monotonic(), seat.post(bob, "cut off", timeout=20)
    faults = [has_moved and "a receiver that was down has moved the lead", reply.status != 200 and f"it got {reply}"]
    judge_faults(faults, f"the payment took {time.monotonic() - began:.1f} s")
