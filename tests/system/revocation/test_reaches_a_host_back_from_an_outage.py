"""A receiver that was off the network for 30 s hears of a revocation from that time once it is back.

Control: no outage.
"""

import subprocess
import time

import pytest

from harness.clearing import house_and_bank
from harness.domains import SPREAD
from harness.setting import CONTROL
from harness.verdict import judge, need, say


@pytest.mark.long
def test_reaches_a_host_back_from_an_outage() -> None:
    house, bank, _ = house_and_bank()
    till, stolen, honest = house.host("till").recv(), bank.host("stolen").gateway(), bank.host("honest")
    stolen.must_pay(till)
    time.sleep(2)

    # Its packets, and its connection to the replica, whose only TCP client it is.
    rules = f"""table ip away {{ chain in {{ type filter hook input priority 0;
        ip daddr {till.ip} drop; ip saddr {till.ip} drop;
        ip daddr {house.ip(11)} tcp dport 30252 drop; ip saddr {house.ip(11)} tcp sport 30252 drop; }}; }}"""
    if not CONTROL:
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    stolen.revoke()
    if not CONTROL:
        time.sleep(30)
        subprocess.run(["nft", "delete", "table", "ip", "away"], check=True)
        say("the receiver's machine is back")
    need(CONTROL or stolen.digest in house.status()["revoked_keys"], "the receiver's replica lacks the revocation")
    back_at, paid = time.monotonic(), []
    while time.monotonic() < max(paid, default=0) + back_at + SPREAD + 3 < back_at + 90:
        if stolen.pay(till, 1) == "acknowledged":
            paid.append(time.monotonic() - back_at)
        time.sleep(1)
    honest.must_pay(till)
    judge(
        max(paid, default=0) > SPREAD,
        f"the receiver acknowledged {len(paid)} payments of the revoked host, the last {max(paid, default=0):.0f} s after "
        "it was back (limit 5 s), though its replica had held the revocation for 30 s by then",
        f"the receiver refused the revoked host within {SPREAD} s",
    )
