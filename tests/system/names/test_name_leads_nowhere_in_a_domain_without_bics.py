"""A healthy domain has one root holder, which has given no BIC yet. A payment by name must be "not sent".

Its gateway must stay healthy. Control: another BIC has been given.
"""

import time

from harness.commands import tessa
from harness.domains import SPREAD, Network
from harness.gateways import MEMBERS, Gateway
from harness.setting import CONTROL
from harness.timing import wait
from harness.verdict import judge
from names.named import NAME


def test_name_leads_nowhere_in_a_domain_without_bics() -> None:
    net = Network()
    house, payer = net.add("house", "1-ff00:0:1", core=True), net.add("alice", MEMBERS["alice"])
    net.link(house, "child", payer)
    net.found(house)
    net.start()
    wait("paths", lambda: payer.reaches(house), 60)
    alice = Gateway("alice")
    if CONTROL:
        tessa(f"name give OTHRDEFF {payer.isd_as} --net house")
    time.sleep(SPREAD)
    reply, health = alice.post(NAME, "key"), alice.health()
    judge(reply.outcome != "not_sent" or health[0] != 200, f"it got {reply}; /health says {health}")
