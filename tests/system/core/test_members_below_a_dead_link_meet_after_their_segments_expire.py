"""Two members that meet below a dead link go on paying once their segments from the core have expired.

bank and shop are children of carrier, whose only link to the core is cut. Segments live for 20 s. Control: they live for 6 hours.
"""

import time

import pytest

from harness.setting import CONTROL
from harness.verdict import Fault, judge, say

from .world import Host, Load, World


@pytest.mark.xfail(raises=Fault, reason="LC-2: the flows stop when their segments expire")
@pytest.mark.long
def test_members_below_a_dead_link_meet_after_their_segments_expire() -> None:
    world, life = World(), 21600 if CONTROL else 20
    core, carrier, bank, shop = (
        world.member(it, core=it == "core", segment_lifetime_s=life) for it in ("core", "carrier", "bank", "shop")
    )
    uplink = world.link(core, carrier)
    world.link(carrier, bank)
    world.link(carrier, shop)
    world.start()
    a, b, c = Host(bank), Host(shop), Host(carrier)
    pairs = [(a, b), (a, c), (c, a)]
    for payer, payee in pairs:
        payer.first(payee)
    load = Load(pairs)
    began = time.monotonic()
    uplink.cut()
    time.sleep(36)
    trouble = load.trouble(began, 2)
    say(f"{bank.paths(shop)} {bank.error}; {bank.paths(carrier)} {bank.error}")
    judge(trouble, f"not paid: {trouble}")
