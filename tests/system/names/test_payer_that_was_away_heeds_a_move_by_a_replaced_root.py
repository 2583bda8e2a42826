"""A BIC never goes back to a former owner, though the root that moved it has ended (N6, N8).

core1's root gives a BIC to bob. While alice is switched off, core2's moves it to carol, and is then replaced. carol
publishes that TRC, so the move has yet to be signed again. Then alice returns. Control: she stays on.
"""

import time

import pytest

from harness import joining
from harness.applications import Application
from harness.commands import pki, tessa
from harness.domains import Network
from harness.gateways import LINKS, MEMBERS, Gateway
from harness.setting import CONTROL
from harness.timing import sample, tally, wait
from harness.verdict import judge
from names.named import NAME, publish


@pytest.mark.long
def test_payer_that_was_away_heeds_a_move_by_a_replaced_root() -> None:
    net = Network()
    members = {name: net.add(name, isd_as, core=name.startswith("core")) for name, isd_as in MEMBERS.items()}
    for upper, lower in LINKS.values():
        net.link(members[upper], "core" if members[lower].core else "child", members[lower])
    core1, core2, alice, bob, carol = members.values()
    base = net.found(core1, core2)
    net.start()
    wait("paths", lambda: alice.reaches(bob) and alice.reaches(carol))
    former = Application()
    payer, new = Gateway("alice"), Gateway("carol", Application())
    publish([Gateway("bob", former)], payer)
    tessa(f"name publish {NAME.address} {new.address} --ahead --net carol")

    payer.stop()
    if not CONTROL:
        alice.stop()
    tessa(f"name give BANKDEFF {carol.isd_as} --move --net core2")
    wait("the move", lambda: new.address in tessa("name show --net bob", check=False).stdout)
    pki(f"cert {core2.isd_as} root --net core2 --out root.crt")
    core2.reload()
    pki(f"trc publish {joining.ceremony('ISD1-S2', [core1, core2], 'root.crt --grace 2s', base)} --net carol")
    time.sleep(8)
    if not CONTROL:
        alice.start()
    wait("alice's return", lambda: alice.reaches(carol))
    payer.start()
    time.sleep(10)

    replies = sample(lambda: payer.post(NAME, f"payment-{time.time_ns()}", timeout=2), 10, 1)
    outcomes = tally((it.outcome, it.body.get("reason")) for it in replies)
    judge(former.deliveries, f"bob got {len(former.deliveries)} payments: {outcomes}; alice: {alice.page('/health')}")
