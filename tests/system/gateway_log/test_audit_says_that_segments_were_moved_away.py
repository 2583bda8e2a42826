"""`gateway audit` prints a line for each try, or says that some are left out (OA-11).

The log's `*.audit` files are moved to an archive, as the manual allows. Control: they stay.
"""

import pytest

from gateway_log.retiring import Retiring
from harness.applications import Application
from harness.commands import call, shell
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL, TESSA, WORK
from harness.verdict import Fault, judge


@pytest.mark.xfail(raises=Fault, strict=False, reason="OA-11: the audit is short, and does not say so")
def test_audit_says_that_segments_were_moved_away() -> None:
    start_network()
    bob, alice = Gateway("bob", Application()), Retiring("alice", WORK / "log")
    alice.pay(bob, "early", timeout=20)
    alice.retire_segments()
    alice.pay(bob, "late", timeout=20)
    if not CONTROL:
        shell("mkdir archive && mv log/*.audit archive")
    done = call(TESSA, "gateway", "audit", "--state", "log", check=False)
    has_line = '"key":"early"' in done.stdout
    words = f"exit {done.returncode}; the early payment has a line: {has_line}; it said {done.stderr!r}"
    judge(not has_line and done.returncode == 0 and not done.stderr, words)
