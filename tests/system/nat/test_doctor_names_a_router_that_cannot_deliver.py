"""From behind NAT, `doctor` names the member's router that is on the last release, and not the other.

Control: both are on this release, and it finds no fault.
"""

import pytest

from harness.machines import Network
from harness.nat import Nat, grant
from harness.setting import CONTROL, LAST_RELEASE
from harness.verdict import judge


@pytest.mark.upgrade
def test_doctor_names_a_router_that_cannot_deliver() -> None:
    net = Network()
    house, bank = net.member("house"), net.member("bank", routers=2)
    for router in 0, 1:
        net.link(house, bank, (0, router))
    net.enrol().start()
    if not CONTROL:
        bank.routers[1].restart(LAST_RELEASE)
        net.settle()
    grant("teller", "bank")
    with Nat(30).inside():
        code, said = bank.doctor("teller")
    named = [it.name for it in bank.routers if f"{it.name} runs, but cannot deliver" in said]
    judge((code, named) != ((0, []) if CONTROL else (1, ["router-B"])), said, said)
