"""A rolling restart that waits for each router's /health to say ok loses no message.

Each router's machine is away for 8 s, and the first one's line needs 8 s more. Control: the operator also waits for
`tessa_interfaces_up`.
"""

import threading
import time

import pytest

from harness.library import Flow
from harness.machines import Network
from harness.setting import CONTROL
from harness.timing import wait
from harness.verdict import judge_faults, need

AWAY = 8


@pytest.mark.long
def test_rolling_restart_on_health_loses_nothing() -> None:
    net = Network()
    house, bank = net.member("house"), net.member("bank", routers=2)
    slow, _ = net.link(house, bank, (0, 0)), net.link(house, bank, (0, 1))
    net.enrol().start()
    payer, payee = bank.host(), house.host()
    payer.first_payment(payee)
    time.sleep(3)
    flow, states = Flow(payer, payee), []
    net.cut(slow)
    threading.Timer(2 * AWAY, net.mend, [slow]).start()
    for router in bank.routers:
        router.stop()
        time.sleep(AWAY)
        router.start()
        wait(f"{router} to say ok", router.is_ok)
        states += [it["state"] for it in router.status()["interfaces"]]
        if CONTROL:
            wait("its link", lambda: router.metric("tessa_interfaces_up") == 1)
    time.sleep(3)
    outcomes = flow.stop()
    need(outcomes["acknowledged"], "no payment passed")
    judge_faults(
        outcomes["acknowledged"] < outcomes.total()
        and f"/health said ok while the routers' links were {states}, and the rolling restart ended {dict(outcomes)}",
        f"all {outcomes.total()} messages were acknowledged, the slowest in {flow.slowest():.2f} s",
    )
