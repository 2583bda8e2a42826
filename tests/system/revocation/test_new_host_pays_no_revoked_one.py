"""A host pays none that was revoked before its own grant.

A receiver is revoked, and goes on running. Another host of the same member is granted afterwards. One of three replicas
hangs. That host, and an older one, each run `tessa send` 6 times. Control: no replica hangs.
"""

import signal
import time

import pytest

from harness.clearing import house_and_bank
from harness.domains import SPREAD
from harness.setting import CONTROL
from harness.verdict import judge

SENDS = 6


@pytest.mark.long
def test_new_host_pays_no_revoked_one() -> None:
    house, bank, _ = house_and_bank(replicas=3)
    stolen, honest, old = bank.host("stolen").recv(), bank.host("honest").recv(), bank.host("old")
    old.must_pay(stolen)
    stolen.revoke()
    time.sleep(SPREAD)
    new = bank.host("new")
    if not CONTROL:
        bank.signal(signal.SIGSTOP, 2)

    paid = {host.name: sum(host.pay(stolen) == "acknowledged" for _ in range(SENDS)) for host in (new, old)}
    new.must_pay(honest)
    judge(
        any(paid.values()),
        f"over {SPREAD} s after the revocation, the revoked host got and acknowledged {paid['new']} of {SENDS} payments "
        f"of a host granted since, and {paid['old']} of {SENDS} of an older one",
        "no payment reached the revoked host",
    )
