"""A replica that is cut off does not tell a starting host that it has all the news (T8).

One of the bank's three replicas loses its siblings and its router, but hosts reach all three. A host of the house is
revoked, and keeps trying to pay a receiver in the bank, which is restarted 15 times. Control: no cut.
"""

import os
import subprocess
import time

import pytest

from harness.clearing import house_and_bank
from harness.domains import SPREAD
from harness.setting import CONTROL
from harness.timing import comes_true
from harness.verdict import judge, need
from revocation.attempts import paid_during_starts

STARTS = 15
# All connections on loopback come from one address, so the cut tells processes apart by their group.
REPLICA, HOST = 33, 44


@pytest.mark.long
def test_cut_off_replica_does_not_vouch_for_its_news() -> None:
    house, bank, _ = house_and_bank(replicas=3)
    till, stolen, honest = bank.host("till"), house.host("stolen").gateway(), house.host("honest")
    bank.stop(3)
    os.setegid(REPLICA)
    bank.start(3)
    os.setegid(HOST)
    stolen.must_pay(till.recv())
    need(comes_true(20, lambda: bank.page("/health", 3).strip() == "ok"), "the third replica is not back")
    time.sleep(3)

    if not CONTROL:
        rules = f"""table ip cut {{ chain out {{ type filter hook output priority 0;
            meta skgid {os.getgid()} ip daddr {bank.ip(13)} th dport 30252 drop;
            meta skgid {REPLICA} meta l4proto udp drop; meta skgid {REPLICA} tcp dport 30252 drop; }}; }}"""
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    time.sleep(5)
    stolen.revoke()
    time.sleep(SPREAD)
    need(all(stolen.digest in bank.status(n)["revoked_keys"] for n in (1, 2)), "the majority lacks the revocation")

    paid = paid_during_starts(stolen, till, STARTS)
    honest.must_pay(till)
    judge(
        paid,
        f"in {len(set(paid))} of {STARTS} starts the receiver acknowledged payments of the revoked host, {len(paid)} in all",
        f"no payment of the revoked host passed in {STARTS} starts",
    )
