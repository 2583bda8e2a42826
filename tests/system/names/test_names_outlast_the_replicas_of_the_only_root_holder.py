"""Payments by name go on while the replicas of the domain's only root holder are down. Control: they run."""

import time

import pytest

from harness.applications import Application
from harness.domains import SPREAD, Network
from harness.gateways import MEMBERS, Gateway
from harness.setting import CONTROL
from harness.timing import wait
from harness.verdict import Fault, judge, need
from names.named import NAME, publish


@pytest.mark.xfail(raises=Fault, reason="VN-2: names lapse while the only root holder has no majority of replicas")
def test_names_outlast_the_replicas_of_the_only_root_holder() -> None:
    net = Network()
    core, payer, payee = (net.add(it, MEMBERS[it], core=it == "core1") for it in ("core1", "alice", "bob"))
    for child in payer, payee:
        net.link(core, "child", child)
    net.found(core)
    net.start()
    wait("paths", lambda: payer.reaches(payee) and payee.reaches(payer), 60)
    books = Application()
    alice, bob = Gateway("alice"), Gateway("bob", books)
    publish([bob], alice)
    alice.warm(NAME)

    if not CONTROL:
        core.stop(1)
    time.sleep(SPREAD)
    reply = alice.post(NAME, "by-name", timeout=20)
    need(reply.status in (200, 507) and bool(books.has("by-name")) == (reply.status == 200), f"it got {reply}")
    judge(reply.status != 200, f"a payment by name got {reply}")
