"""OP-37: the house admits the wrong TRC for a domain, and mends that 4 s later. That domain's core alarms until it is reloaded.

O4, O6: /health stays 503 and doctor exits with 1, although no neighbour has another TRC. Control: no wrong admission.
"""

import time

from harness import CONTROL, Network, main, tessa, verdict, wait, within


def script():
    net = Network()
    house, bank, abroad = net.member("house"), net.member("bank"), net.member("abroad", isd=2)
    net.link(house, bank), net.link(house, abroad)
    net.enrol().start(healthy=False)
    wait("the replicas", lambda: all(it.health() for it in net.nodes))
    house.pki("admit", "ISD2-S1.trc"), abroad.pki("admit", "ISD1-S1.trc")
    net.settle()
    tessa("pki", "cert", abroad.ia, "sensitive", "regular", "root", "--net", "trial", "--out", "trial.crt")
    tessa("pki", "trc", "build", "trial.crt", "--cores", abroad.ia, "--out", "trial.payload")
    tessa("pki", "trc", "sign", "trial.payload", "--net", "trial", "--out", "trial.trc")
    teller, till = bank.host(), abroad.host()

    if not CONTROL:
        house.pki("admit", "trial.trc")
    time.sleep(4)
    house.pki("admit", "ISD2-S1.trc")
    teller.first_payment(till)
    replica = abroad.replicas[0]
    took = within(40, replica.is_ok, 0.5)
    verdict(not took and f"40 s after payments flow again, /health says: {replica.health()}", "/health says ok")


main(script)
