"""A healthy link behind a stock router stays up when the neighbour's replicas stop, and is signed down once it is cut.

The house and the bank run the router in TESSA_SCION_BIN, or else ours with another internal key, which likewise
forwards but answers no replica. Control: they run our router as it is exported.
"""

import base64
import os
import time
from pathlib import Path

from harness.library import Flow
from harness.machines import Network, Node
from harness.setting import CONTROL
from harness.timing import within
from harness.verdict import judge_faults


def start_stock(router: Node) -> None:
    if programs := os.environ.get("TESSA_SCION_BIN"):
        config = router.dir / "router.toml"
        config.write_text(f'[general]\nid = "{router.name}"\nconfig_dir = "{router.dir}"\n')
        router.launch(Path(programs, "router"), "--config", config, stderr=router.dir / "router.log")
    else:
        (router.dir / "keys/internal.key").write_bytes(base64.b64encode(os.urandom(16)))
        router.start()


def test_stock_routers_link_outlasts_the_neighbours_replicas() -> None:
    net = Network()
    house, bank, shop = net.member("house", replicas=3), net.member("bank"), net.member("shop")
    _, line = net.link(house, bank), net.link(house, shop)
    for node in net.enrol().nodes:
        node.export()
        if node in house.routers + bank.routers and not CONTROL:
            start_stock(node)
        else:
            node.start()
    payer, till = bank.host(), shop.host()
    payer.first_payment(till)
    time.sleep(6)
    flow = Flow(payer, till, timeout=2)
    for member in shop, bank:
        member.replicas[0].stop()
        time.sleep(8)
    outcomes, down = flow.stop(), house.replicas[0].status()["links_down"]
    is_broken = down or outcomes["acknowledged"] < outcomes.total()
    net.cut(line)
    is_seen = within(5, lambda: house.replicas[0].status()["links_down"] == [line])
    judge_faults(
        (is_broken and f"the house signed links {down} down: {dict(outcomes)}")
        or (not is_seen and "the cut link was not signed down within 5 s"),
        f"all {outcomes.total()} payments were acknowledged while neither end had a replica",
    )
