"""Admitting a domain's base TRC after one of its updates leaves that domain within new hosts' reach (T9).

The house admits update S2, and then the base S1. Control: S1 twice.
"""

import time

from harness.commands import tessa
from harness.machines import Network
from harness.setting import CONTROL
from harness.timing import within
from harness.verdict import judge_faults, need, say


def test_admitting_the_base_after_an_update_keeps_the_domain() -> None:
    net = Network()
    house, abroad, bank = net.member("house"), net.member("abroad", isd=2), net.member("bank")
    net.link(house, abroad)
    net.link(house, bank)
    net.enrol()
    abroad.pki("cert", abroad.ia, "root", "--out", "root.crt")
    update = ["--after", "ISD2-S1.trc", "--grace", "0s", "--out", "S2.payload"]
    tessa("pki", "trc", "build", "root.crt", *update)
    abroad.pki("trc", "sign", "S2.payload", "--out", "ISD2-S2.trc")
    done = abroad.pki("trc", "publish", "ISD2-S2.trc", check=False)
    need(done.returncode == 2 and "no replica took it" in done.stdout, done.stdout)
    net.start(healthy=False)
    time.sleep(5)
    abroad.pki("admit", "ISD1-S1.trc")
    if house.pki("admit", "ISD2-S1.trc" if CONTROL else "ISD2-S2.trc", check=False).returncode:
        judge_faults([], "an update is not admitted")
    payee = abroad.host()
    bank.host().first_payment(payee)
    bank.pki("pull")

    say(house.pki("admit", "ISD2-S1.trc").stdout)
    time.sleep(6)
    payer = bank.host()
    took = within(45, lambda: payer.pays(payee))
    alarms = [str(it) for it in net.nodes if not it.is_ok()]
    judge_faults(
        not took and f"51 s later a new host cannot pay the admitted domain; alarms at {alarms}",
        "a new host pays the admitted domain",
    )
