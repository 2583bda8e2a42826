"""A gateway's NAT forgets its connections just after a lookup. Its first payment to another member takes under 1 s.

Control: the NAT forgets nothing.
"""

import time

import pytest

from harness.nat import Nat, grant
from harness.setting import CONTROL
from harness.verdict import Fault, judge, need

from .sites import KEYS, Site, start_network


@pytest.mark.xfail(raises=Fault, reason="NA-1: the lookup waits on a connection that has died without a word")
def test_first_payment_after_a_flush_is_prompt() -> None:
    _, (_, bob, stranger) = start_network(1)
    nat = Nat(30)
    grant("teller", "alice")
    teller = Site("teller", nat)
    # By then it has a second replica's connection too.
    time.sleep(2)
    _, wrong = teller.settle(bob, next(KEYS), 20)
    need(not wrong, wrong)
    if not CONTROL:
        nat.flush()
    took, wrong = teller.settle(stranger, next(KEYS), 20)
    need(not wrong, wrong)
    judge(took >= 1, f"it took {took:.2f} s", f"it took {took:.2f} s")
