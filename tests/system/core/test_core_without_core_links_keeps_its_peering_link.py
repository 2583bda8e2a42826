"""A flow over a sound peering link outlasts its segments while one end, a core, has lost its core links.

Core `near` peers with `bank`, which is below the other domain's core. Segments live for 20 s. The only core link is cut. Control: it is not.
"""

import time

import pytest

from harness.setting import CONTROL
from harness.timing import wait_for
from harness.verdict import Fault, judge, say

from .world import Host, Load, World


@pytest.mark.xfail(raises=Fault, reason="LC-3: the peering link is lost when its segments expire")
@pytest.mark.long
def test_core_without_core_links_keeps_its_peering_link() -> None:
    world = World()
    near = world.member("near", core=True, segment_lifetime_s=20)
    far, bank = world.member("far", 2, core=True, segment_lifetime_s=20), world.member("bank", 2)
    trunk = world.link(near, far)
    world.link(far, bank)
    peering = world.link(near, bank, "peer")
    world.start()
    wait_for(lambda: (peering.ids[0],) in near.paths(bank, "--fresh"), 30, "the peering path")
    a, b = Host(near), Host(bank)
    a.first(b)
    b.first(a)
    load = Load([(a, b), (b, a)])
    time.sleep(3)
    began = time.monotonic()
    if not CONTROL:
        trunk.cut()
    time.sleep(36)
    trouble = load.trouble(began, 2)
    say(f"{near.paths(bank)} {near.error}; {bank.paths(near)} {bank.error}")
    judge(trouble, f"not paid: {trouble}")
