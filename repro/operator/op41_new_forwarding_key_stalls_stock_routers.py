"""OP-41: a new forwarding key holds payments up for seconds in a member with only stock routers, even one at a time.

O2: given another path, a rotation costs no more than a failover. The routers are ours with one forwarding key and
another internal key, which stand in for stock ones. Control: they also accept the former forwarding key.
"""

import base64
import os
import time

from harness import CONTROL, Flow, Network, Node, main, verdict


def start_stock(router: Node) -> None:
    router.export()
    if not CONTROL:
        (router.dir / "keys/master1.key").unlink()
    (router.dir / "keys/internal.key").write_bytes(base64.b64encode(os.urandom(16)))
    router.start()


def script():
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
    told = f"{dict(outcomes)}, the slowest in {flow.slowest():.2f} s"
    verdict((outcomes["acknowledged"] < outcomes.total() or flow.slowest() > 1) and told, told)


main(script)
