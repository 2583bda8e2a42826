"""STO-61: a healthy link behind a stock router is signed down once the neighbour's replicas stop, and payments end.

Paths should work with every replica down. The router is the one in TESSA_SCION_BIN, or else ours with another internal
key, which likewise forwards but answers no replica. Control: the house runs our router as it is exported.
"""

import base64
import os
import time
from pathlib import Path

from harness import CONTROL, Flow, Network, Node, main, verdict


def start_stock(router: Node) -> None:
    if programs := os.environ.get("TESSA_SCION_BIN"):
        Path("router.toml").write_text(f'[general]\nid = "{router.name}"\nconfig_dir = "{router.dir}"\n')
        router.launch(Path(programs, "router"), "--config", "router.toml", stderr=Path("router.log"))
    else:
        (router.dir / "keys/internal.key").write_bytes(base64.b64encode(os.urandom(16)))
        router.start()


def script():
    net = Network()
    house, bank, shop = net.member("house", replicas=3), net.member("bank"), net.member("shop")
    net.link(house, bank), net.link(house, shop)
    for node in net.enrol().nodes:
        node.export()
        if node in house.routers and not CONTROL:
            start_stock(node)
        else:
            node.start()
    payer, till = bank.host(), shop.host()
    payer.first_payment(till)
    time.sleep(6)
    flow = Flow(payer, till, timeout=2)
    shop.replicas[0].stop()
    time.sleep(10)
    outcomes, down = flow.stop(), house.replicas[0].status()["links_down"]
    verdict(
        outcomes["acknowledged"] < outcomes.total() and f"the house signed links {down} down: {dict(outcomes)}",
        f"all {outcomes.total()} payments were acknowledged while the shop had no replica",
    )


main(script)
