"""A gateway goes on paying while its grant is renewed and another host is revoked, whatever its member has revoked.

The bank has revoked 3,000 hosts over the years. No payment may take over 1 s. Control: it has revoked 10.
"""

import time

import pytest

from harness.clearing import house_bank_and_shop
from harness.commands import tell
from harness.setting import CONTROL
from harness.timing import Later, wait
from harness.verdict import Fault, judge

from .long_list import write_revocations

EARLIER = 10 if CONTROL else 3000


@pytest.mark.long
@pytest.mark.xfail(raises=Fault, strict=False, reason="TD-2: a host reloads its whole folder on its network thread")
def test_long_list_stalls_no_host() -> None:
    _, bank, shop, _ = house_bank_and_shop()
    wait("paths", lambda: shop.reaches(bank))
    till, first = shop.host("till").recv(), bank.host("first")
    first.revoke()
    write_revocations(bank, EARLIER, like=first.digest)
    bank.reload()
    wait("the revocations", lambda: len(shop.status()["revoked_keys"]) > min(EARLIER, 1000), 90)
    bank.host("stolen")
    teller = bank.host("teller").gateway()
    teller.must_pay(till)
    time.sleep(5)
    slowest = {}
    for what, act in ("a renewal", teller.grant), ("a revocation", lambda: tell("host revoke stolen.pub --net bank")):
        acting, ends, until = Later(act), [], time.monotonic() + 10
        while (began := time.monotonic()) < until:
            outcome = teller.pay(till, 5)
            ends.append((round(time.monotonic() - began, 2), outcome))
            time.sleep(0.05)
        acting.join()
        slowest[what] = max(ends)
    words = f"the slowest payments were {slowest}"
    judge(any(seconds > 1 for seconds, _ in slowest.values()), words, words)
