"""TR-36: bank < house = other > shop, with two links between the cores. One is cut, and later the house's replica dies.

T8: the bank revokes a host, which goes on paying the shop over the other link. The bank holds one way to each far end,
all over the first link, and asks for new ones only every 10 minutes. Control: the second link is the one that is cut.
"""

import signal
import time

from harness import CONTROL, Network, main, need, say, verdict


def script():
    net = Network()
    house, other = net.member("house"), net.member("other", core=True)
    bank, shop = net.member("bank"), net.member("shop")
    first, second = net.link(house, other), net.link(house, other)
    net.link(house, bank), net.link(other, shop)
    net.enrol().start()
    stolen, honest, till = bank.host(), bank.host(), shop.host()
    stolen.first_payment(till), honest.first_payment(till)
    # A new member asks after 15 s, and next after 31 s.
    time.sleep(17)

    net.cut(second if CONTROL else first)
    time.sleep(6)
    house.replicas[0].stop(signal.SIGKILL)
    time.sleep(5)
    bank.pki("host", "revoke", stolen.key)
    time.sleep(5)
    paid = stolen.burst(till, count=5 if CONTROL else 20, gap=1, timeout=2)["acknowledged"]
    need(honest.pays(till), "an honest host cannot pay")
    for member in (other, shop):
        replica = member.replicas[0]
        say(f"{replica}: {replica.health()}, revoked {replica.status()['revoked_keys']}")
    verdict(
        paid and f"5 to 25 s after its revocation, {paid} of 20 payments of the revoked host were acknowledged",
        "the revoked host was refused, and an honest one paid",
    )


main(script)
