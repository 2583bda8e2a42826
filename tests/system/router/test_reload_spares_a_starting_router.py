"""A reload does not end a router that is still asking its replicas about its folder.

That takes 0.2 s while a replica is silent. Control: the reload comes 1 s later.
"""

import time

from harness.machines import Network
from harness.setting import CONTROL
from harness.timing import wait
from harness.verdict import judge_faults


def test_reload_spares_a_starting_router() -> None:
    net = Network()
    house, bank = net.member("house"), net.member("bank", replicas=3)
    net.link(house, bank)
    net.enrol().start()
    (router,) = bank.routers
    bank.replicas[2].signal("STOP")
    router.restart()
    wait("its first log line", lambda: router.log().count('"message":"starting"') == 2, gap=0.005)
    time.sleep(1 if CONTROL else 0.08)
    router.reload()
    time.sleep(1)
    judge_faults(not router.is_running() and f"the router ended with {router.wait()}", "the router runs")
