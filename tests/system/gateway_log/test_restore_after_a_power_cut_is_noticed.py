"""A backup that lacks only the last record before a power cut is noticed when it is copied over the log.

That record voids a key. Control: nothing is copied back, and the gateway must start and refuse to pay the key.
"""

from harness.applications import Application
from harness.commands import run
from harness.disks import Volume
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL, WORK
from harness.verdict import Unsure, judge, need


def test_restore_after_a_power_cut_is_noticed() -> None:
    start_network()
    disk, backup = Volume(64), WORK / "backup"
    alice, bob = Gateway("alice", state=disk.path / "log"), Gateway("bob", Application())
    alice.warm(bob)
    alice.signal("STOP")
    run("cp", "-r", disk.path / "log", backup)
    alice.signal("CONT")
    need(alice.void("payment", 20) == "not_sent", "the key was not voided")
    alice.kill()
    disk.cut_power()
    if not CONTROL:
        run("cp", "-rT", backup, disk.path / "log")
    try:
        alice.start()
    except Unsure:
        need("--new-id" in alice.log.read_text(), "the gateway did not start, for another reason")
        judge(CONTROL, "the gateway refuses the log")
    outcome = alice.post(bob, "payment", timeout=20).outcome
    judge(outcome != "not_sent", f"it started, and the voided key is {outcome}")
