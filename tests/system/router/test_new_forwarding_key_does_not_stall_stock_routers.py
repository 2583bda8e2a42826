"""A new forwarding key costs a member with only stock routers no more than a failover (O2).

Our routers stand in for stock ones, with one forwarding key and another internal key. They get the new key one at a
time. Control: they also accept the former forwarding key.
"""

import base64
import os
import time

import pytest

from harness.library import Flow
from harness.machines import Network, Node
from harness.setting import CONTROL
from harness.timing import wait
from harness.verdict import Fault, judge_faults, need


def start_stock(router: Node) -> None:
    router.export()
    if not CONTROL:
        (router.dir / "keys/master1.key").unlink()
    (router.dir / "keys/internal.key").write_bytes(base64.b64encode(os.urandom(16)))
    router.start()


@pytest.mark.xfail(raises=Fault, reason="OP-41: stock routers know one forwarding key at a time")
def test_new_forwarding_key_does_not_stall_stock_routers() -> None:
    net = Network()
    house, bank = net.member("house"), net.member("bank", routers=2)
    links = [net.link(house, bank, (0, place)) for place in (0, 1)]
    net.enrol()
    for node in house.nodes + bank.replicas:
        node.export()
        node.start()
    for router in bank.routers:
        start_stock(router)
    payer, till = bank.host(), house.host()
    payer.first_payment(till)
    time.sleep(6)

    def drain(*drained: int) -> None:
        bank.settings["drained"] = list(drained)
        bank.describe()
        bank.replicas[0].export()
        bank.replicas[0].reload()
        time.sleep(4)

    flow = Flow(payer, till)
    drain(links[0])
    bank.pki("keys", "--replace", "forwarding")
    for router, then_drained in zip(bank.routers, (links[1:], [])):
        router.stop()
        start_stock(router)
        time.sleep(3)
        drain(*then_drained)
    outcomes = flow.stop()
    payer.first_payment(till)
    wait("the till's record of a later payment", lambda: max(till.received) > max(flow.numbers))
    told = f"{dict(outcomes)}, the slowest in {flow.slowest():.2f} s"
    false = [it for it in flow.numbers if payer.ends[it][0] == ("not_sent" if it in till.received else "acknowledged")]
    need(not false, f"{len(false)} outcomes are false: {told}")
    # The stall of 4 s is near the messages' timeout, so on a busy machine some may end with it.
    need(outcomes["acknowledged"] >= 0.5 * outcomes.total(), f"it got much worse: {told}")
    judge_faults((outcomes["acknowledged"] < outcomes.total() or flow.slowest() > 1) and told, told)
