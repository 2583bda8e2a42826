"""The second of two root holders speaks for the first only while that one can confirm no move.

core1's replica is cut off from its router, whose links stay up: payments by name go on, so a move must fail. Then core1's
links are cut instead, and it moves the BIC alone. Its replica dies, and the links return: the former owner must not be paid.
"""

import time

import pytest

from harness.applications import Application
from harness.commands import tessa
from harness.domains import SPREAD, cut
from harness.firewall import drop, heal
from harness.gateways import MEMBERS, Gateway, start_network
from harness.timing import wait
from harness.verdict import fault, judge
from names.named import NAME, publish

MOVE = f"name give BANKDEFF {MEMBERS['carol']} --move --net core1"


@pytest.mark.long
def test_second_root_holder_stands_in_for_no_former_owner() -> None:
    core, former = start_network()["core1"], Application()
    alice, bob = Gateway("alice"), Gateway("bob", former)
    publish([bob], alice)
    alice.warm(NAME)

    apart = drop(*(f"ip saddr {core.ip(a)} ip daddr {core.ip(b)}" for a, b in ((1, 11), (11, 1))))
    time.sleep(SPREAD)
    refused = tessa(MOVE, check=False)
    if not refused.returncode or MEMBERS["core2"] not in refused.stdout:
        fault(f"a move that core2 cannot hear of: {refused.stdout}")
    if (reply := alice.post(NAME, "meanwhile", timeout=20)).status != 200:
        fault(f"a payment by name got {reply}")

    for link in 1, 2, 4:
        cut(link)
    heal(apart)
    wait("the links to be down", lambda: len(core.status()["links_down"]) == 3)
    tessa(MOVE)
    core.stop(1)
    heal()
    time.sleep(SPREAD)
    alice.warm(bob)
    former.deliveries.clear()
    alice.post(NAME, "after", timeout=1)
    judge(former.deliveries, f"the former owner got {len(former.deliveries)} payments")
