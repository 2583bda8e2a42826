"""The outbox's alarm ends by itself once the disk has room again.

A message to be stored is refused while the disk is full. Room is then made, and other payments pass. Control: the refused
message has a timeout, so it is not for the outbox.
"""

import time

from harness.applications import Application
from harness.disks import Disk
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL
from harness.timing import comes_true
from harness.verdict import judge


def test_outbox_alarm_ends_once_there_is_room() -> None:
    start_network()
    disk = Disk(200)
    alice, bob = Gateway("alice", state=disk.path / "log"), Gateway("bob", Application())
    alice.warm(bob)
    disk.fill()
    refused = alice.post(bob, "refused", timeout=5 if CONTROL else None, deadline=time.time() + 3600)
    disk.free()
    comes_true(20, lambda: alice.post(bob, "later").status == 200)
    is_well = comes_true(20, lambda: alice.health()[0] == 200)
    judge(not is_well, f"the message got {refused.status}; with room again, /health says {alice.health()}")
