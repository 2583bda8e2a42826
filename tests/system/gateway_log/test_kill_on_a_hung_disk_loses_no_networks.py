"""A kill on a hung disk leaves each payment's networks in the record.

The disk of a busy gateway hangs, and the gateway is killed 4 s later. Its machine stays up. Every payment that was
delivered must have a line with its networks, also those that were under way. Control: the disk does not hang.
"""

import time
from itertools import count

from harness.applications import Application
from harness.disks import slow_down
from harness.gateways import MEMBERS, Gateway, logged, start_network
from harness.setting import CONTROL, WORK
from harness.timing import Later
from harness.verdict import judge, need


def book(delivery):
    time.sleep(0.5)
    return 204


def test_kill_on_a_hung_disk_loses_no_networks() -> None:
    start_network()
    application, numbers = Application(book), count()
    alice, bob = Gateway("alice", state=WORK / "state"), Gateway("bob", application)
    alice.pay(bob, "earlier")

    def keep_paying():
        while alice.post(bob, f"payment-{next(numbers)}").status:
            time.sleep(0.05)

    for _ in range(10):
        Later(keep_paying)
        time.sleep(0.05)
    time.sleep(2)
    tracer = None if CONTROL else slow_down(alice.process.pid, "fsync,fdatasync", 20)
    time.sleep(4)
    alice.signal("KILL")
    if tracer:
        tracer.kill()
    alice.wait()
    before = {it["key"] for it in logged(WORK / "state") if it["outcome"] != "unknown"}
    alice.start()
    paid = {it.key for it in application.deliveries}
    need(paid - before, "no payment was under way")
    outcomes = {alice.outcome(key, 10) for key in paid}
    alice.stop()
    blank = paid - {it["key"] for it in logged(WORK / "state") if MEMBERS["bob"] in (it["networks"] or [])}
    words = f"{len(blank)} of {len(paid)} delivered payments lack a line with networks; their outcomes are {outcomes}"
    judge(bool(blank) or outcomes != {"acknowledged"}, words)
