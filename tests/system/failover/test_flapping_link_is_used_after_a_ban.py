"""A link that has flapped is not held down once the member's other parent is banned.

Control: the bank's link to that parent is cut instead.
"""

import time

import pytest

from harness.library import Flow
from harness.machines import Network
from harness.setting import CONTROL
from harness.verdict import judge_faults, need

LIMIT_SECONDS = 10


@pytest.mark.long
def test_flapping_link_is_used_after_a_ban() -> None:
    net = Network()
    house, bank, carrier = net.member("house"), net.member("bank"), net.member("carrier")
    direct, _, below = net.link(house, bank), net.link(house, carrier), net.link(carrier, bank)
    net.enrol().start()
    payer, payee = house.host(), bank.host()
    payer.first_payment(payee)
    net.flap(direct, 9)
    payer.first_payment(payee)
    net.cut(below) if CONTROL else house.pki("ban", carrier.ia)
    flow, began, last_failure = Flow(payer, payee, rate=5, timeout=0.5), time.monotonic(), 0
    while time.monotonic() - began < max(last_failure + 3, 13):
        need(last_failure < 60, "payments never came back")
        last_failure = last_failure if payer.pays(payee, timeout=0.5) else time.monotonic() - began
        time.sleep(0.1)
    judge_faults(
        last_failure > LIMIT_SECONDS
        and f"the bank's only way to a core was up at both routers, but payments failed for {last_failure:.1f} s "
        f"(expected no hold): {dict(flow.stop())}",
        f"payments failed for only {last_failure:.1f} s",
    )
