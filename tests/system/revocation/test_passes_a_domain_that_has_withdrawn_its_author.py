"""A revoked host cannot pay through a domain that has withdrawn the host's own.

The cores of domains 1, 2 and 3 stand in a line, and all admit each other. Domain 2 withdraws 1. Domain 1 then revokes a
host, which keeps trying to pay domain 3. Control: no withdrawal.
"""

import time

import pytest

from harness.commands import pki, tell
from harness.domains import SPREAD, Network
from harness.setting import CONTROL
from harness.verdict import judge, say
from revocation.attempts import paid_after_revoking


@pytest.mark.long
def test_passes_a_domain_that_has_withdrawn_its_author() -> None:
    net = Network()
    one, two, three = (net.add(name, f"{n}-ff00:0:{n}", core=True) for n, name in enumerate(["one", "two", "three"], 1))
    net.link(one, "core", two)
    net.link(two, "core", three)
    trcs = {member: net.found(member) for member in net.members}
    net.start()
    for member in net.members:
        for other in net.members:
            if other != member:
                pki(f"admit {trcs[other]} --net {member.name}")
    till, stolen, honest = three.host("till").recv(), one.host("stolen").gateway(), one.host("honest").gateway()
    stolen.must_pay(till)
    honest.must_pay(till)

    if not CONTROL:
        tell("withdraw 1 --net two")
        time.sleep(SPREAD)
    paid = paid_after_revoking(stolen, till)
    say(f"the revoked host last heard: {stolen.said}")
    # It is also right if domain 2 carries nothing of domain 1 any more.
    if CONTROL:
        honest.must_pay(till)
    knows = stolen.digest in three.status()["revoked_keys"]
    say(f"domain 3 trusts {three.status()['trcs']}; its /health: {three.page('/health').strip()}")
    judge(
        paid,
        f"{len(paid)} payments of the revoked host were acknowledged in domain 3, the last {max(paid, default=0):.0f} s "
        f"after the revocation (limit 5 s); the replica there {'has' if knows else 'lacks'} the revocation",
        "domain 3 took no payment of the revoked host",
    )
