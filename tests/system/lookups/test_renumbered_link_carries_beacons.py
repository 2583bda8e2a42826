"""A link that its parent gives a new number comes back into use, although the child never sees it down (KE-3).

The link is down for about a millisecond, and the child's replica is paused just then. Control: no pause.
"""

import json
import time

from harness.setting import CONTROL
from harness.spaces import Network, wait_for_paths
from harness.timing import comes_true
from harness.verdict import judge


def test_renumbered_link_carries_beacons() -> None:
    net = Network()
    core, bank = net.member("core", core=True, replicas=1), net.member("bank", replicas=1)
    net.link(core, bank), net.link(core, bank)
    net.start()
    wait_for_paths(core, bank, 2)

    for file in (core.folder / "topology.json", core.folder / "tessa.json"):
        file.write_text(file.read_text().replace('"2":', '"9":'))
    file = bank.folder / "topology.json"
    topology = json.loads(file.read_text())
    del topology["border_routers"]["router-A"]["interfaces"]["2"]["remote_interface_id"]
    file.write_text(json.dumps(topology))
    for node in bank.nodes:
        node.reload()
    time.sleep(2)

    if not CONTROL:
        bank.replicas[0].signal("STOP")
    for node in core.nodes:
        node.reload()
    time.sleep(0.2)
    bank.replicas[0].signal("CONT")
    is_back = comes_true(40, lambda: (9,) in core.paths(bank, "--fresh").paths)
    judge(not is_back, "40 s later, no path crosses the link", "a path crosses it")
