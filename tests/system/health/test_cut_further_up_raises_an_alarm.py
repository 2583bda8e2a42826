"""A member is told when its only parent has lost its own way to the cores.

Control: the link above the parent is not cut.
"""

import time

from harness.machines import Network
from harness.setting import CONTROL
from harness.timing import within
from harness.verdict import judge_faults, need, say


def test_cut_further_up_raises_an_alarm() -> None:
    net = Network()
    house, carrier, bank = net.member("house"), net.member("carrier"), net.member("bank", replicas=3)
    above = net.link(house, carrier)
    net.link(carrier, bank)
    net.enrol().start()
    payer, payee, neighbour = bank.host(), house.host(), carrier.host(start=False)
    payer.first_payment(payee)
    if not CONTROL:
        net.cut(above)
        time.sleep(5)

    def is_told():
        return bank.doctor()[0] == 1 or not all(it.is_ok() for it in bank.nodes)

    told = within(5 if CONTROL else 45, is_told, gap=1)
    need(not (CONTROL and told), f"an alarm with no fault: {bank.doctor()}")
    to_core, to_parent = payer.burst(payee), payer.burst(neighbour.start())
    say(f"to the core {dict(to_core)}, to the parent {dict(to_parent)}; doctor: {bank.doctor()}")
    judge_faults(
        not told
        and not to_core["acknowledged"]
        and f"50 s after the cut the bank's payments end {dict(to_core)} (to its own parent: {dict(to_parent)}), but "
        f"all four /health say ok and doctor exits 0",
        "payments passed, or the operator was told",
    )
