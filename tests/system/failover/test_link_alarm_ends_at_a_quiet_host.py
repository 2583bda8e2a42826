"""A link loses payments for a moment, just as they end. The payer must have no alarm about it 30 s later.

Control: the payments go on.
"""

import time

import pytest

from harness.applications import Application
from harness.firewall import drop, heal
from harness.gateways import Gateway, start_network
from harness.pages import fetch
from harness.setting import CONTROL
from harness.timing import comes_true
from harness.verdict import Fault, judge, need


@pytest.mark.long
@pytest.mark.xfail(raises=Fault, reason="DN-3: only traffic clears a link")
def test_link_alarm_ends_at_a_quiet_host() -> None:
    start_network()
    alice, bob = Gateway("alice"), Gateway("bob", Application())

    def pay():
        return alice.pay(bob, str(time.time_ns()), timeout=20)

    def avoids_a_link():
        return "losing_packets" in fetch(("127.0.0.1", alice.port), "/metrics")[1]

    [pay() for _ in range(30)]
    for link in (2, 3) * 10:
        drop(f"ip daddr 127.1.{link}.0/24 meta length > 250")
        is_avoided = any(pay() and avoids_a_link() for _ in range(30))
        heal()
        if is_avoided:
            break
    need(is_avoided, "no link was avoided")
    if CONTROL:
        comes_true(30, lambda: pay() and not avoids_a_link())
    time.sleep(30)
    judge("has been avoided" in alice.health()[1], f"30 s after the link was mended: {alice.health()[1]}")
