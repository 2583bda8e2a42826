"""OP-33: a running host of a core that becomes an ordinary member pays only its new parent's side.

Breaks T11 and joining.md: "a running host takes up the new files, all of them or, with an alarm, none".
Trigger: the host keeps running, and is granted anew. Control: it is also restarted.
"""

import time

from harness import CONTROL, Network, main, verdict, within


def script():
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
    verdict(not took and f"38 s after its new grant, the host's payments still end as {last}", "the host pays")


main(script)
