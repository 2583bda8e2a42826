"""A start does not put a backup's short segment in place of the whole one.

A backup has 5 payments in its segment, which takes 20 more and later becomes an `*.audit` file. The files that the
folder lacks are then copied from the backup, with none overwritten, and the gateway is started. Whether or not it
refuses, that file must stay. Control: the backup is taken after all 25 payments.
"""

from contextlib import suppress

from harness.applications import Application
from harness.commands import run, shell
from harness.gateways import Gateway, logged, start_network
from harness.setting import CONTROL, WORK
from harness.verdict import Unsure, judge

from .retiring import Retiring


def test_start_overwrites_no_audit_segment() -> None:
    start_network()
    alice, bob = Retiring("alice", WORK / "log"), Gateway("bob", Application())
    for number in range(25):
        alice.pay(bob, f"payment-{number}", timeout=20)
        if number == (24 if CONTROL else 4):
            # This one waits for the sync of the last one's verdict.
            alice.warm(bob)
            alice.signal("STOP")
            run("cp", "-r", "log", "backup")
            alice.signal("CONT")
    alice.warm(bob)
    alice.retire_segments()
    alice.stop()
    shell("cp -rn backup/. log", check=False)
    with suppress(Unsure):
        alice.start()
    shell("mkdir archive && cp log/*.audit archive")
    lines = [it for it in logged(WORK / "archive") if it["key"].startswith("payment")]
    judge(len(lines) != 25, f"the *.audit files have {len(lines)} of 25 payments")
