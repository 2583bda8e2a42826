"""The children of a core that becomes an ordinary member go on getting paths (L6, T5).

A TRC update takes the carrier out of the cores, and it joins the house again as a child, by a new link. The bank also
has a link to the house. Control: the update keeps the cores.
"""

import time

from harness.commands import tessa
from harness.machines import Network
from harness.setting import CONTROL
from harness.timing import within
from harness.verdict import judge_faults, say


def test_children_of_a_former_core_get_paths() -> None:
    net = Network()
    house, carrier = net.member("house"), net.member("carrier", core=True)
    bank, shop = net.member("bank"), net.member("shop")
    old = net.link(house, carrier)
    net.link(carrier, bank)
    net.link(house, shop)
    net.link(house, bank)
    net.enrol().start()
    payee = shop.host()
    bank.host().first_payment(payee)

    house.make_cores(*[house, carrier] if CONTROL else [house])
    carrier.core = CONTROL
    del house.interfaces[old], carrier.interfaces[old]
    net.link(house, carrier)
    carrier.apply()
    house.apply()
    time.sleep(8)

    payer = bank.host()
    took = within(40, lambda: payer.pays(payee))
    say(tessa("paths", shop.ia, "--net", bank.dir, check=False).stdout)
    judge_faults(
        not took
        and "48 s after the change a new host of the bank pays nobody; "
        f"the bank's /health says {bank.replicas[0].health()!r}",
        "a new host of the bank pays",
    )
