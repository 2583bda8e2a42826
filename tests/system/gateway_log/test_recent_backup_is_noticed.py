"""A gateway notices a backup that is copied over its files.

The log is on tmpfs. It is copied, takes a payment, and the gateway is killed. The copy is put back. A void of that
payment must not get "not sent". Control: the log is on ext4.
"""

from harness.applications import Application
from harness.commands import run
from harness.disks import Volume
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL, WORK
from harness.verdict import Unsure, held, judge, need


def test_recent_backup_is_noticed() -> None:
    start_network()
    disk, backup = Volume(64).path, WORK / "backup"
    if not CONTROL:
        run("mount", "-t", "tmpfs", "none", disk)
    alice, bob = Gateway("alice", state=disk / "log"), Gateway("bob", Application())
    alice.warm(bob)
    alice.signal("STOP")
    run("cp", "-a", disk / "log", backup)
    alice.signal("CONT")
    alice.pay(bob, "payment")
    alice.kill()
    run("cp", "-aT", backup, disk / "log")
    try:
        alice.start()
    except Unsure:
        need("--new-id" in alice.log.read_text(), "the gateway did not start, for another reason")
        held("the gateway refuses the restored log")
    outcome = alice.void("payment")
    judge(outcome == "not_sent", f"it started, and a void of the delivered payment got {outcome}")
