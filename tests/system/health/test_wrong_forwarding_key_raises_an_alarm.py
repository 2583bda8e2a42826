"""A core is told when its replica makes hop fields that its router refuses.

The forwarding key is rotated, but the router's machine is left out. Control: it gets its export.
"""

import time

from harness.library import Flow
from harness.machines import Network
from harness.setting import CONTROL
from harness.timing import within
from harness.verdict import judge_faults, need, say


def test_wrong_forwarding_key_raises_an_alarm() -> None:
    net = Network()
    house, other = net.member("house"), net.member("other", core=True)
    net.link(house, other)
    net.enrol().start()
    payer, payee = other.host(), house.host()
    payer.first_payment(payee)
    other.pki("keys", "--replace", "forwarding")
    for node in other.nodes if CONTROL else other.replicas:
        node.export()
        node.reload()
    time.sleep(5)
    payer.stop(), payer.start()
    nodes = house.nodes + other.nodes

    def is_told():
        return other.doctor()[0] == 1 or not all(it.is_ok() for it in other.nodes)

    flow = Flow(payer, payee, rate=2)
    told = within(5 if CONTROL else 45, is_told, gap=1)
    need(not (CONTROL and told), f"an alarm with no fault: {other.doctor()}")
    outcomes = flow.stop()
    say(f"{dict(outcomes)}; health {[it.health() for it in nodes]}; doctor: {other.doctor()}")
    judge_faults(
        not told
        and not outcomes["acknowledged"]
        and f"for 45 s the member's payments end {dict(outcomes)}, but each /health says ok and doctor exits 0",
        "payments passed, or the operator was told",
    )
