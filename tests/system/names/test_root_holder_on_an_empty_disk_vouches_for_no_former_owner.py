"""A holder of a root that has lost its disk must not vouch for names that lack a confirmed move.

alice and bob are away while core2 moves the BIC, which both cores store. core1's replica then loses its disk, and the two
return to core1 alone. Control: it keeps its disk.
"""

import shutil
import time

from harness.applications import Application
from harness.commands import tessa
from harness.domains import SPREAD, cut
from harness.firewall import drop, heal
from harness.gateways import MEMBERS, Gateway, start_network
from harness.setting import CONTROL
from harness.verdict import judge
from names.named import NAME, publish


def test_root_holder_on_an_empty_disk_vouches_for_no_former_owner() -> None:
    core, former = start_network()["core1"], Application()
    alice, bob = Gateway("alice"), Gateway("bob", former)
    publish([bob], alice)
    alice.warm(NAME)

    cut(3)
    cut(5)
    away = drop("ip daddr 127.1.2.0/24", "ip daddr 127.1.4.0/24")
    tessa(f"name give BANKDEFF {MEMBERS['carol']} --move --net core2")
    core.stop(1)
    if not CONTROL:
        shutil.rmtree("core1-1/data")
    cut(1)
    heal(away)
    core.start(1)
    time.sleep(SPREAD)

    alice.warm(bob)
    former.deliveries.clear()
    for number in range(5):
        alice.post(NAME, f"after-{number}", timeout=1)
    judge(former.deliveries, f"the former owner got {len(former.deliveries)} of 5 payments")
