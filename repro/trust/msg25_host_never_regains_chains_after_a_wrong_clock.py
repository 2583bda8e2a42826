"""Two hosts' wall clocks are five days ahead for 2 s, and then right again. Nothing else is wrong.

Each drops every chain as ended, and its replica, which has sent them once, never sends them again. So one can no longer
pay, nor the other be paid. Control: the clocks are two days ahead, which ends no certificate.
"""

import os
import time
from unittest.mock import patch

from harness import CONTROL, Network, run, verdict

from rig.clocks import Hook

DAY = 86_400


def main() -> None:
    net = Network()
    house, bank = net.add("house", "7-ff00:0:1", core=True), net.add("bank", "7-ff00:0:10")
    net.link(house, "child", bank)
    net.found(house)
    net.start()
    clock = Hook("wall", "if (clock == CLOCK_REALTIME) time->tv_sec += *dial;")
    till, payer = house.host("till").recv(), bank.host("payer").gateway()
    odd_till, odd_payer = house.host("odd-till"), bank.host("odd-payer")
    with patch.dict(os.environ, clock.env):
        pairs = [(odd_payer.gateway(), till), (payer, odd_till.recv())]
    for source, to in pairs:
        source.must_pay(to)

    clock.set((2 if CONTROL else 5) * DAY)
    for source, to in pairs:
        source.pay(to, 1)
    clock.set(0)
    time.sleep(10)
    stuck = [f"{source.name} cannot pay {to.name}: {source.said}" for source, to in pairs if not source.pays(to, 10)]
    verdict(stuck, f"{'; '.join(stuck)}. /health says {odd_payer.page('/health')}", "both hosts recovered")


run(main)
