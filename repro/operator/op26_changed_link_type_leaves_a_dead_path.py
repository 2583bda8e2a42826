"""OP-26: after a link's type is changed, lookups give a path that routers drop, and no other.

Breaks O1, O2 and L11. The carrier becomes a core by a TRC update, and both ends reload with
`link_to: core` for the link that was its way up. Its child can then no longer pay the house.
Trigger: the link keeps its number. Control: it gets a new one.
Cause: the child keeps the old up segment over that link, whose turn is now forbidden. No link state
ends it, and it has the same hops as the path that works, which is left out in its favour.
"""

import time

from harness import CONTROL, Network, main, say, tessa, verdict, within


def script():
    net = Network()
    house, carrier, bank = (net.member(name) for name in ("house", "carrier", "bank"))
    link = net.link(house, carrier)
    net.link(carrier, bank)
    net.enrol().start()
    payee = house.host()
    bank.host().first_payment(payee)

    update = ["--after", "ISD1-S1.trc", "--grace", "0s", "--cores", f"{house.ia},{carrier.ia}"]
    tessa("pki", "trc", "build", *update, "--out", "S2.payload")
    house.pki("trc", "sign", "S2.payload", "--out", "S2.trc")
    house.pki("trc", "publish", "S2.trc")
    carrier.core = True
    if CONTROL:
        del house.interfaces[link], carrier.interfaces[link]
        net.link(house, carrier)
    else:
        for end in (house, carrier):
            end.interfaces[link][1]["link_to"] = "core"
    carrier.apply()
    house.apply()
    payee.grant()
    time.sleep(8)

    payer = bank.host()
    took = within(40, lambda: payer.pays(payee))
    say(bank.paths(house))
    alarms = [str(it) for it in net.nodes if not it.is_ok()]
    verdict(
        not took and f"48 s later a new host of the bank cannot pay the house; alarms at {alarms}",
        "a new host of the bank pays the house",
    )


main(script)
