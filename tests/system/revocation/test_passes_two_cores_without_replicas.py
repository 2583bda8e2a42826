"""A revocation passes two cores whose replicas are dead, and whose routers forward (T8).

house = other are cores with three children each. The bank, under the house, revokes a host, which keeps trying to pay
the shop, under the other core. Control: the other core's replica stays up.
"""

import signal
import time

import pytest

from harness.domains import SPREAD, Network
from harness.setting import CONTROL
from harness.verdict import judge, say

WATCHED = 20


@pytest.mark.long
def test_passes_two_cores_without_replicas() -> None:
    net = Network()
    house, other = net.add("house", "7-ff00:0:1", core=True), net.add("other", "7-ff00:0:2", core=True)
    net.link(house, "core", other)
    names = ("first", "second", "bank", "third", "fourth", "shop")
    members = [net.add(name, f"7-ff00:0:{n}0") for n, name in enumerate(names, 1)]
    for place, member in enumerate(members):
        net.link(house if place < 3 else other, "child", member)
    first, bank, shop = members[0], members[2], members[5]
    net.found(house)
    net.start()
    stolen, honest = bank.host("stolen").gateway(), bank.host("honest").gateway()
    tills = [it.host(f"{it.name}-till").recv() for it in (first, shop)]
    for till in tills:
        stolen.must_pay(till)
        honest.must_pay(till)
    time.sleep(8)

    for core in (house,) if CONTROL else (house, other):
        core.signal(signal.SIGKILL, 1)
    time.sleep(5)
    stolen.revoke()
    time.sleep(SPREAD)
    paid, end = [], time.monotonic() + (5 if CONTROL else WATCHED)
    while time.monotonic() < end:
        paid += [till.name for till in tills if stolen.pays(till)]
        time.sleep(1)
    honest.must_pay(tills[1])
    say(f"the shop's /health: {shop.page('/health').strip()}")
    judge(
        paid,
        f"{SPREAD} to {SPREAD + WATCHED} s after the revocation, {len(paid)} payments to {sorted(set(paid))} were acknowledged",
        "the revoked host was refused, and an honest one paid",
    )
