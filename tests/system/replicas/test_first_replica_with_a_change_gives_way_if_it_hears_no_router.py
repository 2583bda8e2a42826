"""Two sound replicas keep their member in reach, though the third has later settings and hears no router (S4).

house is the core of alice and bob. It changes a link's announced latency, and has so far exported that only to its
third replica. That one later loses its way to the router. Control: it loses the way, but has the same settings.
"""

import time

import pytest

from harness.firewall import drop
from harness.machines import Network
from harness.setting import CONTROL
from harness.timing import comes_true
from harness.verdict import judge


@pytest.mark.long
def test_first_replica_with_a_change_gives_way_if_it_hears_no_router() -> None:
    net = Network()
    house, alice, bob = net.member("house", replicas=3), net.member("alice"), net.member("bob")
    net.link(house, alice)
    link = net.link(house, bob)
    net.enrol().start()
    payee = bob.host()
    alice.host().first_payment(payee)

    router, third = house.routers[0], house.replicas[2]
    if not CONTROL:
        house.settings = {"latency_ms": {link: 3}}
        house.describe()
        third.export()
        third.reload()
    time.sleep(13)
    drop(f"ip saddr {third.ip} ip daddr {router.ip}")
    drop(f"ip saddr {router.ip} ip daddr {third.ip}")
    time.sleep(10)
    payer = alice.host()
    is_paid = comes_true(15, lambda: payer.pays(payee))
    speakers = [str(it) for it in house.replicas if it.metric("tessa_speaker")]
    judge(not is_paid, f"a new host cannot pay 10 to 25 s after the cut; speakers: {speakers}", "a new host pays")
