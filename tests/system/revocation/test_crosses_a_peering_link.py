"""A revocation crosses a peering link.

Two banks peer. One loses its link to the core, and revokes a host, which keeps trying to pay the other. Control: the
link to the core stays up.
"""

import time

import pytest

from harness.domains import Network, cut
from harness.setting import CONTROL
from harness.verdict import judge, say
from revocation.attempts import paid_after_revoking


@pytest.mark.long
def test_crosses_a_peering_link() -> None:
    net = Network()
    house = net.add("house", "7-ff00:0:1", core=True)
    east, west = net.add("east", "7-ff00:0:10"), net.add("west", "7-ff00:0:20")
    uplink = net.link(house, "child", east)
    net.link(house, "child", west)
    net.link(east, "peer", west)
    net.found(house)
    net.start()
    till, stolen, honest = west.host("till").recv(), east.host("stolen"), east.host("honest")
    # So that the gateways start with both paths, the one over the peering link included.
    stolen.must_pay(till)
    time.sleep(3)
    stolen.gateway().must_pay(till)
    honest.gateway().must_pay(till)

    if not CONTROL:
        cut(uplink)
        time.sleep(3)
    stolen.must_pay(till)
    paid = paid_after_revoking(stolen, till)
    say(f"the revoked host last heard: {stolen.said}")
    honest.must_pay(till)
    knows = stolen.digest in west.status()["revoked_keys"]
    judge(
        paid or not knows,
        f"{len(paid)} payments of the revoked host were acknowledged, the last {max(paid, default=0):.0f} s after "
        f"the revocation (limit 5 s); the peer's running replica {'has' if knows else 'lacks'} the revocation",
        "the peer refused the revoked host, and took an honest one's payment",
    )
