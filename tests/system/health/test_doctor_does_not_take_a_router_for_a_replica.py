"""`doctor` names a missing replica although a router answers at its address (O6).

tessa.json gives the replica the router's `metrics` address. Refusing that file is right too. Control: it has its own,
and is killed.
"""

import signal
import time

from harness.machines import Network
from harness.setting import CONTROL
from harness.timing import wait
from harness.verdict import judge_faults, say


def test_doctor_does_not_take_a_router_for_a_replica() -> None:
    net = Network()
    house, bank = net.member("house"), net.member("bank")
    net.link(house, bank)
    router, replica = bank.routers[0], bank.replicas[0]
    if not CONTROL:
        replica.pages = router.pages
    net.enrol()
    if any(it.export(check=False).returncode for it in net.nodes):
        judge_faults([], "the settings are refused")
    for node in (*house.nodes, router):
        node.start()
    wait("the router", router.is_ok)
    replica.start()
    time.sleep(3)
    replica.stop(signal.SIGKILL)
    status, text = bank.doctor()
    say(replica.log().splitlines()[-1])
    judge_faults(
        "missing replica" not in text and f"no replica runs, and doctor exits {status}: {text}",
        "doctor names the missing replica",
    )
