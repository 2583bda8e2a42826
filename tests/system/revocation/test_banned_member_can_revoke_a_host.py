"""A banned member can revoke a host.

The bank is banned, and a rollover leaves it without a certificate. It revokes a host, and restarts its replica. T8: the
command alone must do, and the host must stay out once the ban is lifted. Control: the certificate does not end.
"""

import time

from harness.commands import pki, tell
from harness.domains import Network, replace_root
from harness.setting import CONTROL
from harness.verdict import judge, say

CHANGEOVER = 3


def test_banned_member_can_revoke_a_host() -> None:
    net = Network()
    house, bank = net.add("house", "7-ff00:0:1", core=True), net.add("bank", "7-ff00:0:10")
    net.link(house, "child", bank)
    trc = net.found(house)
    net.start()
    till, stolen, honest = house.host("till").recv(), bank.host("stolen").gateway(), bank.host("honest").gateway()
    stolen.must_pay(till)

    tell(f"ban {bank.isd_as} --net house")
    replace_root(house, [house], trc, grace="2h" if CONTROL else "0s")
    time.sleep(CHANGEOVER + 3)
    revoked = pki("host revoke stolen.pub --net bank", check=False)
    say(f"`host revoke` exits with {revoked.returncode}: {revoked.stdout.strip()}")
    bank.stop(1)
    bank.start(1)
    time.sleep(3)

    tell(f"ban {bank.isd_as} --lift --net house")
    honest.must_pay(till)
    paid = stolen.pays(till, 5)
    judge(
        paid or revoked.returncode != 0,
        f"`host revoke` exited with {revoked.returncode}, and the host {'paid' if paid else 'was refused'} after the lift",
        "the revoked host was refused, and an honest one paid",
    )
