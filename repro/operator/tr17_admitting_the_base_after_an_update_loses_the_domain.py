"""TR-17: admitting a domain's base TRC after one of its updates cuts new hosts off from that domain.

Breaks T9. Both `admit` commands exit 0, and every /health says ok.
Trigger: the house admits update S2, and then the base S1 as joining.md asks. Control: S1 twice.
Cause: a host whose folder has only S2 says that it holds it, so it is not sent. When S1 comes, the
host forgets the domain's other TRCs, and nobody sends them again.
"""

import time

from harness import CONTROL, Network, main, say, tessa, verdict, within


def script():
    net = Network()
    house, abroad, bank = net.member("house"), net.member("abroad", isd=2), net.member("bank")
    net.link(house, abroad)
    net.link(house, bank)
    net.enrol()
    abroad.pki("cert", abroad.ia, "root", "--out", "root.crt")
    update = ["--after", "ISD2-S1.trc", "--grace", "0s", "--out", "S2.payload"]
    tessa("pki", "trc", "build", "root.crt", *update)
    abroad.pki("trc", "sign", "S2.payload", "--out", "ISD2-S2.trc")
    abroad.pki("trc", "publish", "ISD2-S2.trc")
    net.start(healthy=False)
    time.sleep(5)
    abroad.pki("admit", "ISD1-S1.trc")
    if house.pki("admit", "ISD2-S1.trc" if CONTROL else "ISD2-S2.trc", check=False).returncode:
        verdict([], "an update is not admitted")
    payee = abroad.host()
    bank.host().first_payment(payee)
    bank.pki("pull")

    say(house.pki("admit", "ISD2-S1.trc").stdout)
    time.sleep(6)
    payer = bank.host()
    took = within(45, lambda: payer.pays(payee))
    alarms = [str(it) for it in net.nodes if not it.is_ok()]
    verdict(
        not took and f"51 s later a new host cannot pay the admitted domain; alarms at {alarms}",
        "a new host pays the admitted domain",
    )


main(script)
