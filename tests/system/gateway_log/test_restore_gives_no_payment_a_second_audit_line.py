"""The audit file counts a payment once, also if it was open in a backup that is later restored with --new-id.

Control: the gateway is only restarted.
"""

import time

import pytest

from harness.applications import Application
from harness.commands import shell
from harness.gateways import Gateway, audit_lines, start_network
from harness.setting import CONTROL, WORK
from harness.verdict import Fault, judge, need


@pytest.mark.xfail(raises=Fault, reason="OR-3: a log and its restored backup each have a line for one verdict")
def test_restore_gives_no_payment_a_second_audit_line() -> None:
    start_network()
    audit, books = WORK / "audit", Application()
    alice, bob = Gateway("alice", audit=audit, state=WORK / "log"), Gateway("bob", books, start=False)
    target = alice.target(bob, deadline=time.time() + 86400, wait="0")
    need(alice.ask("POST", target, {"Idempotency-Key": "stored"}).status == 202, "it was not stored")
    alice.stop()
    shell("cp -a log backup")
    bob.start()
    alice.start()
    need(alice.outcome("stored", wait=30) == "acknowledged", "it was not paid")
    alice.stop()
    if not CONTROL:
        shell("mv log damaged && cp -a backup log")
        alice.command.append("--new-id")
    alice.start()
    need(alice.outcome("stored", wait=30) == "acknowledged", "its verdict did not come")
    alice.stop()
    ids = {it["id"] for it in audit_lines(audit) if it["outcome"] == "acknowledged"}
    need(len(books.deliveries) == 1, "it was paid twice")
    need(len(ids) in (1, 2), f"it has {len(ids)} lines")
    judge(len(ids) != 1, f"one payment has acknowledged lines with the ids {sorted(ids)}")
