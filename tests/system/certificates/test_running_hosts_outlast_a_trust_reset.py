"""Running hosts go on paying after a trust reset with a new root, and a new grant for each.

Their last old certificate ends after 30 s here, and after 3 days by default. Control: the same root comes by an
ordinary update.
"""

import time

import pytest

from certificates.resetting import reset_trust
from harness.commands import pki
from harness.domains import Network
from harness.timing import comes_true
from harness.verdict import judge, need, say

LIFETIME = 30


@pytest.mark.long
def test_running_hosts_outlast_a_trust_reset() -> None:
    net = Network()
    house, bank = net.add("house", "7-ff00:0:1", core=True), net.add("bank", "7-ff00:0:20")
    net.link(house, "child", bank)
    house.settings = {"segment_lifetime_s": 10}
    trc = net.found(house, approve=f"--lifetime {LIFETIME}s")
    net.start()
    till, teller = house.host("till").recv(), bank.host("teller").gateway()
    teller.must_pay(till)

    reset_trust(net, house, trc)
    changed_at = time.monotonic()
    need(comes_true(30, lambda: all(it.status()["certificate_trusted"] for it in net.members)), "no new certificates")
    for host in (till, teller):
        pki(f"pull --net {host.member.name}")
        host.grant()
    while time.monotonic() < changed_at + LIFETIME + 5:
        was = teller.said
        teller.pay(till)
        if teller.said != was:
            say(f"the running gateway says: {teller.said}")
        time.sleep(1)

    paid, said = teller.pays(till, 10), teller.said
    say(f"the gateway's /health: {teller.page('/health').strip()}")
    for host in (till, teller):
        host.stop()
    till.recv()
    teller.gateway().must_pay(till)
    judge(
        not paid,
        f"{LIFETIME + 15} s after the reset and new grants, running hosts cannot pay ({said}); restarted, they pay at once",
        "the running hosts carried on",
    )
