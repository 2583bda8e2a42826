"""A repeat that cannot prolong a stored message is not told that it is stored.

One comes while the disk is full, and one has a bad parameter. Control: neither has a fault, and both prolong it.
"""

import time

from harness.applications import Application
from harness.disks import Disk
from harness.gateways import Gateway, stamp, start_network
from harness.setting import CONTROL
from harness.verdict import judge, need


def test_refused_repeat_is_not_told_stored() -> None:
    start_network()
    disk, began = Disk(32), int(time.time())
    alice, bob = Gateway("alice", state=disk.path / "log"), Gateway("bob", Application(), start=False)

    def store(hours, **terms):
        target = alice.target(bob, deadline=began + 3600 * hours, wait="0", **terms)
        reply = alice.ask("POST", target, {"Idempotency-Key": "payment"})
        return reply.status, reply.body.get("deadline") == stamp(began + 3600 * hours)

    need(store(1) == (202, True), "it was not stored")
    seen = [store(2, priority="bulk" if CONTROL else "high")]
    if not CONTROL:
        disk.fill()
    seen.append(store(3))
    right = [(202, True)] * 2 if CONTROL else [(500, False), (507, False)]
    judge(seen != right, f"each repeat's status, and whether the reply has its deadline: {seen}")
