"""A backup of the audit file is copied over the file, which keeps its inode. The log still has every later line.

The gateway must add those, or raise an alarm. Control: the backup is moved into place, and so has another inode.
"""

from harness.applications import Application
from harness.commands import run
from harness.gateways import Gateway, audit_lines, start_network
from harness.setting import CONTROL, WORK
from harness.verdict import judge


def test_audit_file_restored_in_place_has_no_gap() -> None:
    start_network()
    audit, backup = WORK / "audit.jsonl", WORK / "backup"
    alice, bob = Gateway("alice", audit=audit), Gateway("bob", Application())
    alice.pay(bob, "first", timeout=20)
    alice.stop()
    run("cp", audit, backup)
    alice.start()
    alice.pay(bob, "second", timeout=20)
    alice.stop()
    run("mv" if CONTROL else "cp", backup, audit)
    alice.start()
    alice.pay(bob, "third", timeout=20)
    status, health = alice.health()
    alice.stop()
    keys = [line["key"] for line in audit_lines(audit)]
    judge(keys != ["first", "second", "third"] and status == 200, f"the file has {keys}, and /health says {health}")
