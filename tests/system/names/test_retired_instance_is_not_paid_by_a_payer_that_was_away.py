"""A payer that was cut off must hear where a service is now, before it pays there.

alice is cut off together with core1, the first holder of a root. Meanwhile bob publishes another instance, which the rest
of the network learns. The links then return. That is done up to three times. Control: they are not cut.
"""

import time

import pytest

from harness.applications import Application
from harness.commands import tessa
from harness.domains import SPREAD, cut
from harness.firewall import heal
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL
from harness.timing import Later, wait
from harness.verdict import fault, held
from names.named import NAME, publish


@pytest.mark.long
def test_retired_instance_is_not_paid_by_a_payer_that_was_away() -> None:
    start_network()
    alice, applications = Gateway("alice"), [Application(), Application()]
    instances = [Gateway("bob", it) for it in applications]
    publish(instances[:1], alice)
    for turn in range(3):
        retired, present = applications[turn % 2], instances[1 - turn % 2]
        alice.warm(NAME)
        retired.deliveries.clear()
        for link in () if CONTROL else (1, 3, 4):
            cut(link)
        tessa(f"name publish {NAME.address} {present.address} --net bob")
        wait("carol to know it", lambda: present.address in tessa("name show --net carol").stdout)
        time.sleep(SPREAD)
        heal()
        returned, posts = time.time(), []
        for number in range(60):
            posts.append(Later(alice.post, NAME, f"after-{turn}-{number}"))
            time.sleep(0.05)
        for it in posts:
            it.result()
        if wrong := retired.deliveries:
            fault(f"the retired instance got {len(wrong)} payments, for {wrong[-1].at - returned:.1f} s")
    alice.warm(NAME)
    held("no retired instance got a payment")
