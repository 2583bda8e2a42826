"""A link whose type changes leaves no dead path in lookups (O1, O2, L11).

The carrier becomes a core by a TRC update, and both ends reload with `link_to: core` for the link that was its way up.
The link keeps its number, and the carrier's child must still pay the house. Control: the link gets a new number.
"""

import time

from harness.commands import tessa
from harness.machines import Network
from harness.setting import CONTROL
from harness.timing import within
from harness.verdict import judge_faults, say


def test_changed_link_type_leaves_no_dead_path() -> None:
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
    judge_faults(
        not took and f"48 s later a new host of the bank cannot pay the house; alarms at {alarms}",
        "a new host of the bank pays the house",
    )
