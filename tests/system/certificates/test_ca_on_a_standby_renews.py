"""Certificates are renewed although only a standby replica has the CA's key.

control-2 gets `export ca`, and its siblings `export replica`. Control: control-1 gets the CA's key.
"""

import time

import pytest

from harness.machines import Network
from harness.setting import CONTROL
from harness.verdict import judge_faults, say

LIFETIME = 30


@pytest.mark.long
def test_ca_on_a_standby_renews() -> None:
    net = Network()
    house, bank = net.member("house", replicas=3), net.member("bank")
    net.link(house, bank)
    bank.lifetime = f"{LIFETIME}s"
    house.settings = bank.settings = {"segment_lifetime_s": 10}
    ca = house.replicas[0 if CONTROL else 1]
    for replica in house.replicas:
        replica.role = "ca" if replica is ca else "replica"
    began = time.monotonic()
    net.enrol().start()
    payer, payee = bank.host(), house.host()
    payer.first_payment(payee)
    time.sleep(max(0, began + LIFETIME + 8 - time.monotonic()))
    outcomes, issued = payer.burst(payee), ca.metric("tessa_certificates_issued_total")
    say(f"the CA's replica: {ca.health()}; the bank's: {bank.replicas[0].health()}")
    judge_faults(
        not outcomes["acknowledged"]
        and f"the CA ran throughout and issued {issued:.0f} certificates; the bank's expired, and its payments "
        f"end {dict(outcomes)}; the CA's /health says {ca.health()!r}",
        f"the CA issued {issued:.0f} certificates, and the bank still pays",
    )
