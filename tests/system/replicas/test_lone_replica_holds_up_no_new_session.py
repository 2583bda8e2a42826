"""A lone replica holds up no new session of a gateway that has paths (L10).

All three of the bank's replicas stop, and one comes back. Control: none comes back.
The gateway's log is in memory, since a payment also waits for that, and other programs can stall a disk for seconds.
"""

import time

import pytest

from harness.clearing import house_and_bank
from harness.disks import Disk
from harness.setting import CONTROL
from harness.verdict import judge, say

ROUNDS = 4
LIMIT = 2


@pytest.mark.long
def test_lone_replica_holds_up_no_new_session() -> None:
    house, bank, _ = house_and_bank(replicas=3)
    till, teller = house.host("till").recv(), bank.host("teller").gateway(f"--state {Disk(64).path}/log")
    teller.must_pay(till)

    results = []
    for _ in range(ROUNDS):
        bank.stop(1, 2, 3)
        if not CONTROL:
            bank.start(1)
        time.sleep(7)
        till.stop()
        till.recv()
        began = time.monotonic()
        results.append((teller.pay(till, 4), round(time.monotonic() - began, 1)))
        say(f"{teller.said}, after {results[-1][1]} s")
        bank.start(*(n for n in bank.replicas if n not in bank.running))
        time.sleep(6)
    is_late = any(outcome != "acknowledged" or took > LIMIT for outcome, took in results)
    judge(is_late, f"with one replica up, the payments and their seconds: {results}", f"all were in time: {results}")
