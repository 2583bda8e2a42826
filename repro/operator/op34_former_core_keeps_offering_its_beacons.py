"""OP-34: a former core goes on offering the beacons that it originated, and its child alarms until they expire.

Breaks O4 and beaconing.md ("it must start at a core"). The child pays and is paid, but its /health stays 503 for up
to 6 hours, and a rolling restart waits for "ok". Trigger: the child's link keeps its number, as nothing about it
changes. Control: it gets a new one.
"""

from harness import CONTROL, Network, main, verdict, within


def script():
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
    verdict(alarms and f"the bank is paid, but its /health says {replica.health()!r}", "the bank says ok")


main(script)
