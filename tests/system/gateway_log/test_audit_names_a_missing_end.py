"""`tessa gateway audit` fails if records are missing at the end, where the folder shows that they were there.

Each test makes 20 payments in each of two segments. Control: the files are left whole.
"""

import os
from collections.abc import Callable
from pathlib import Path

from harness.applications import Application
from harness.commands import call, shell
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL, TESSA, WORK
from harness.verdict import judge

from .retiring import Retiring


def pay_in_two_segments() -> Retiring:
    start_network()
    alice, bob = Retiring("alice", WORK / "log"), Gateway("bob", Application())
    for number in range(40):
        if number == 20:
            alice.stop()
            alice.start()
        alice.pay(bob, f"payment-{number}", timeout=20)
    return alice


def judge_audit(last: Path, harm: Callable[[Path], None]) -> None:
    if not CONTROL:
        harm(last)
    done = call(TESSA, "gateway", "audit", "--state", last.parent, check=False)
    paid = done.stdout.count('"acknowledged"')
    judge(done.returncode == 0 and paid != 40, f"it exits with {done.returncode}, and has {paid} of 40 payments")


def test_audit_names_a_lost_last_segment() -> None:
    """`head` says how many records there are, and a gateway would not start on this folder."""
    alice = pay_in_two_segments()
    alice.stop()
    judge_audit(max(alice.state.glob("*.log")), Path.unlink)


def test_audit_names_an_archived_segment_that_is_cut_short() -> None:
    """An `*.audit` file has ended, so it has no torn tail. This one's copy broke off."""
    pay_in_two_segments().retire_segments()
    shell("mkdir archive && mv log/*.audit archive")
    judge_audit(max((WORK / "archive").iterdir()), lambda it: os.truncate(it, 4096))
