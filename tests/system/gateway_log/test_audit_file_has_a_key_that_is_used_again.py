"""A forgotten key that is used again is a new payment, with a line of its own in the audit file.

It is stored while the log and the file are moved to another disk. Control: the second payment has another key.
"""

import time

from gateway_log.retiring import Retiring
from harness.applications import Application
from harness.commands import shell
from harness.gateways import Gateway, audit_lines, logged, start_network
from harness.setting import CONTROL, WORK
from harness.verdict import judge, need


def test_audit_file_has_a_key_that_is_used_again() -> None:
    start_network()
    audit, key = WORK / "audit", "other" if CONTROL else "rent"
    alice, bob, carol = (
        Retiring("alice", WORK / "log"),
        Gateway("bob", Application()),
        Gateway("carol", Application(), start=False),
    )
    alice.stop()
    alice.command += ["--audit", str(audit)]
    alice.start()
    alice.pay(bob, "rent")
    time.sleep(2)
    alice.retire_segments()
    target = alice.target(carol, deadline=time.time() + 86400, wait="0")
    need(alice.ask("POST", target, {"Idempotency-Key": key}).status == 202, "it was not stored")
    alice.stop()
    shell("mkdir old && mv log audit old && cp -a old/log old/audit .")
    alice.command.append("--new-id")
    carol.start()
    alice.start()
    shell(f"{alice.command[0]} gateway resend --force --at 127.0.0.1:{alice.port} {key}")
    need(alice.outcome(key, wait=30) == "acknowledged", "it was not paid")
    alice.stop()
    copied, kept = (
        [it["to"] for it in lines if it["outcome"] == "acknowledged"]
        for lines in (audit_lines(audit), logged(WORK / "log"))
    )
    judge(copied != kept, f"the log has payments to {kept}, and the file to {copied}; exit {alice.process.returncode}")
