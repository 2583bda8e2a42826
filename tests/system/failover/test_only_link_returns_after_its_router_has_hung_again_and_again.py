"""A member's only router hangs for 10 s, eight times. Its parent holds the link for longer each time, and waits for a call.

The member has no other way, so it must have a path within 10 s of the last time. Control: the router hangs once.
"""

import time

import pytest

from harness.setting import CONTROL
from harness.spaces import Network, wait_for_paths
from harness.timing import wait_for
from harness.verdict import Fault, judge


@pytest.mark.long
@pytest.mark.xfail(raises=Fault, reason="WL-6b: a member that has missed its link's failure does not call again")
def test_only_link_returns_after_its_router_has_hung_again_and_again() -> None:
    net = Network()
    core, bank = net.member("core", core=True), net.member("bank")
    net.link(core, bank)
    net.start()
    wait_for_paths(bank, core)
    for _ in range(1 if CONTROL else 8):
        time.sleep(3)
        bank.routers[0].signal("STOP")
        time.sleep(10)
        bank.routers[0].signal("CONT")
    time.sleep(1)
    began = time.monotonic()
    wait_for(lambda: core.replicas[0].status().get("links_down") == [], 60, "the link's return")
    took = time.monotonic() - began
    judge(took > 10, f"the link returned after {took:.0f} s")
