"""A host that has just started refuses a revoked one.

A host was revoked a while ago, and keeps trying to pay another of the same member. One of three replicas hangs. The
receiver is restarted 12 times. Control: no replica hangs.
"""

import signal
import time

import pytest

from harness.clearing import house_and_bank
from harness.domains import SPREAD
from harness.setting import CONTROL
from harness.verdict import judge, say
from revocation.attempts import paid_during_starts

STARTS = 12


@pytest.mark.long
def test_starting_host_refuses_a_revoked_one() -> None:
    house, bank, _ = house_and_bank(replicas=3)
    till, stolen, honest = bank.host("till").recv(), bank.host("stolen").gateway(), bank.host("honest")
    stolen.must_pay(till)
    stolen.revoke()
    stolen.must_not_pay(till)
    time.sleep(SPREAD)
    if not CONTROL:
        bank.signal(signal.SIGSTOP, 2)

    paid = paid_during_starts(stolen, till, STARTS)
    say(f"the revoked host last heard: {stolen.said}")
    honest.must_pay(till)
    judge(
        paid,
        f"in {len(set(paid))} of {STARTS} starts the receiver acknowledged payments of a host revoked over {SPREAD} s "
        f"before, {len(paid)} in all",
        f"no payment of the revoked host passed in {STARTS} starts",
    )
