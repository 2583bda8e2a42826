"""A failed sync loses no audit line.

The log is on ext4 on a thin volume, whose pool is full for a moment, so that a sync fails. After a
clean stop and a remount, every acknowledged payment must have its line there, and one at a follower that ran throughout.
Control: the pool never fills.
"""

import subprocess
import time

from harness.applications import Application
from harness.commands import run
from harness.disks import thin_volume
from harness.gateways import Follower, Gateway, logged, start_network
from harness.setting import CONTROL
from harness.timing import wait_for
from harness.verdict import judge, need


def test_failed_sync_loses_no_audit_line() -> None:
    start_network()
    pool, mounted = thin_volume()

    state = mounted / "state"
    bob, alice = Gateway("bob", Application()), Gateway("alice", state=state)
    follower = Follower(state)
    keys = [f"k{number}" for number in range(100)]
    for key in keys:
        alice.pay(bob, key)

    def pay_until_the_alarm():
        # A gateway that has synced everything meets the full pool only with further lines.
        key = f"k{len(keys)}-{time.monotonic_ns()}"
        if alice.post(bob, key).status == 200:
            keys.append(key)
        return alice.health()[0] != 200

    if not CONTROL:
        subprocess.run(["dd", "if=/dev/zero", f"of={pool}/filler", "bs=4k"], capture_output=True)
        has_failed = wait_for(lambda: alice.health()[0] != 200, 5) or wait_for(pay_until_the_alarm, 15)
        need(has_failed, "no sync failed")
        (pool / "filler").unlink()
    need(wait_for(lambda: alice.health()[0] == 200, 15), "the gateway did not recover")
    time.sleep(3)
    alice.pay(bob, "after")
    alice.stop()
    wait_for(lambda: "after" in follower.keys(), 10)
    follower.stop()

    run("umount", mounted)
    run("mount", "-o", "loop", pool / "image", mounted)
    alice.start()
    alice.stop()
    followed = [it["key"] for it in follower.lines() if it["outcome"] == "acknowledged"]
    recorded = {it["key"] for it in logged(state) if it["outcome"] == "acknowledged"}
    run("umount", mounted)
    lost = [key for key in keys if followed.count(key) != 1 or key not in recorded]
    judge(bool(lost), f"{len(lost)} of {len(keys)} acknowledged payments have no line on the disk")
