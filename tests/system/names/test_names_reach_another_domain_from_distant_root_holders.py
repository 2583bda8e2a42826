"""Word and its seals keep coming, over five steps from three root holders of which no two are neighbours.

The name must resolve throughout: for longer than a seal lives, during a run of gifts, and with one holder down.
"""

import time

from harness.commands import pki, tessa
from harness.domains import Network
from harness.pages import fetch
from harness.timing import Later, sample, tally, wait
from harness.verdict import judge


def test_names_reach_another_domain_from_distant_root_holders() -> None:
    net = Network()
    holders = [net.add(f"holder{n}", f"1-ff00:0:{n}", core=True) for n in (1, 2, 3)]
    hub, abroad = net.add("hub", "1-ff00:0:4", core=True), net.add("abroad", "2-ff00:0:1", core=True)
    parent, bank = net.add("parent", "2-ff00:0:10"), net.add("bank", "2-ff00:0:20", replicas=3)
    for core in *holders, abroad:
        net.link(hub, "core", core)
    net.link(abroad, "child", parent)
    net.link(parent, "child", bank)
    foreign = {"2": net.found(*holders), "1": net.found(abroad)}
    for member in net.members:
        pki(f"trc publish {foreign[member.isd]} --net {member.name}")
    net.start()
    wait("paths", lambda: all(bank.reaches(it) for it in holders), 60)
    tessa(f"name give BANKDEFF {hub.isd_as} --net holder2")
    tessa(f"name publish payments@BANKDEFF {hub.isd_as},{hub.ip(99)}:31000/0 --ahead --net hub")
    payer = bank.host("payer").gateway()

    def status() -> int | None:
        return fetch((payer.ip, 8000), "/v1/names/payments@BANKDEFF", timeout=10)[0]

    wait("the name", lambda: status() == 200)
    watching, until = Later(sample, status, 20, 0.25), time.monotonic() + 20
    holders[0].stop()
    number = 0
    while time.monotonic() < until:
        tessa(f"name give BANKDEFF{(number := number + 1):03} {hub.isd_as} --net holder2")
    judge(set(watching.result()) != {200}, f"during {number} gifts: {tally(watching.result())}")
