"""Every sync at all three seats takes 250 ms, as on one overloaded storage system, and the leader is killed. Another
takes over, and payments go on slowly (GP-6). Control: 100 ms.
"""

import time

from harness.applications import Application
from harness.disks import slow_down
from harness.gateways import Gateway, start_network
from harness.groups import Group
from harness.setting import CONTROL
from harness.timing import sample, tally
from harness.verdict import judge, say


def test_slow_disks_elect_a_leader() -> None:
    start_network()
    bob, group = Gateway("bob", Application()), Group("alice").found()
    leader, client = group.leader(), group.followers()[0]
    client.warm(bob)
    for seat in group.seats:
        slow_down(seat.process.pid, "fsync,fdatasync", 0.1 if CONTROL else 0.25)

    def pay():
        reply = client.post(bob, f"key-{time.monotonic()}", timeout=20)
        return reply.status, reply.outcome

    say(f"with all three: {tally(sample(pay, 15))}")
    leader.kill()
    time.sleep(3)
    replies = sample(pay, 20)
    judge(set(replies) != {(200, "acknowledged")}, f"from 3 s after the kill: {tally(replies)}")
