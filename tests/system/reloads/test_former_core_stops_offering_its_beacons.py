"""A former core stops offering the beacons that it originated, so its child raises no alarm (O4).

The child's link keeps its number, as nothing about it changes. Control: it gets a new one.
"""

import pytest

from harness.machines import Network
from harness.setting import CONTROL
from harness.timing import within
from harness.verdict import judge_faults


@pytest.mark.long
def test_former_core_stops_offering_its_beacons() -> None:
    net = Network()
    house, other, carrier = net.member("house"), net.member("other", core=True), net.member("carrier", core=True)
    bank = net.member("bank")
    net.link(house, other), net.link(carrier, bank)
    old = net.link(house, carrier)
    net.enrol().start()
    payer, payee = house.host(), bank.host()
    payer.first_payment(payee)

    house.make_cores(house, other)
    carrier.core = False
    del house.interfaces[old], carrier.interfaces[old]
    net.link(house, carrier)
    if CONTROL:
        (down,) = bank.interfaces
        del carrier.interfaces[down], bank.interfaces[down]
        net.link(carrier, bank)
    carrier.apply(), house.apply(), bank.apply()
    payer.grant(), payee.grant()

    replica = bank.replicas[0]
    alarms = within(50, lambda: "registration" in replica.health())
    payer.first_payment(payee)
    judge_faults(alarms and f"the bank is paid, but its /health says {replica.health()!r}", "the bank says ok")
