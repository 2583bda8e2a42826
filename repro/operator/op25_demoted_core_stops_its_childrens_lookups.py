"""OP-25: once a core is made an ordinary member, its children can look nothing up.

Breaks L6 and T5: every lookup at the bank is busy, though it has a sound link to the remaining
core. Trigger: a TRC update takes the carrier out of the cores, and it
joins the house again as a child, by a new link. Control: the update keeps the cores.
Cause: the bank keeps the up segment that starts at the former core, and goes on asking that one.
"""

import time

from harness import CONTROL, Network, main, say, tessa, verdict, within


def script():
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
    verdict(
        not took
        and "48 s after the change a new host of the bank pays nobody; "
        f"the bank's /health says {bank.replicas[0].health()!r}",
        "a new host of the bank pays",
    )


main(script)
