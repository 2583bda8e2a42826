"""A running host of a core that becomes an ordinary member goes on paying (T11).

The host is granted anew. Control: it is also restarted.
"""

import time

from harness.machines import Network
from harness.setting import CONTROL
from harness.timing import within
from harness.verdict import judge_faults


def test_running_host_of_a_former_core_pays() -> None:
    net = Network()
    house, other, carrier = net.member("house"), net.member("other", core=True), net.member("carrier", core=True)
    bank = net.member("bank")
    net.link(house, other), net.link(other, bank)
    old = net.link(house, carrier)
    net.enrol().start()
    payer, payee = carrier.host(), bank.host()
    payer.first_payment(payee)

    house.make_cores(house, other)
    carrier.core = False
    del house.interfaces[old], carrier.interfaces[old]
    net.link(house, carrier)
    carrier.apply(), house.apply()
    payer.grant()
    if CONTROL:
        payer.stop(), payer.start()
    time.sleep(8)

    took = within(30, lambda: payer.pays(payee))
    last = list(payer.ends.values())[-1]
    judge_faults(not took and f"38 s after its new grant, the host's payments still end as {last}", "the host pays")
