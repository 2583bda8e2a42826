"""One root holder of three does not become a quorum when the others' certificates end behind a cut.

Those two are no cores, and renew their own certificates, which last 30 s. They move a BIC during the cut.
Control: their certificates last three days.
"""

import time
from functools import partial

import pytest

from harness import joining
from harness.commands import tessa
from harness.machines import Network
from harness.setting import CONTROL, write
from harness.timing import wait, within
from harness.verdict import judge


def succeeds(line: str) -> bool:
    return tessa(line, check=False).returncode == 0


@pytest.mark.long
def test_root_holder_counts_after_its_certificate_ends() -> None:
    net = Network()
    house, core = net.member("house"), net.member("core", core=True)
    second, third, owner = (net.member(it) for it in ("second", "third", "owner"))
    trunk = net.link(house, core)
    for parent, child in (core, second), (core, third), (house, owner):
        net.link(parent, child)
    trc = joining.found([house, second, third], [house, core])
    for holder in second, third:
        holder.replicas[0].role = "ca"
        joining.enrol(holder, holder, trc, "" if CONTROL else "--lifetime 30s")
    for member in house, core, owner:
        joining.enrol(member, house, trc)
    for member in net.members:
        member.settings = {"segment_lifetime_s": 10}
        member.describe()
    net.start(healthy=False)
    payer, till = house.host(start=False), owner.host()
    wait("the gift", lambda: succeeds(f"name give BANKDEFF {owner.ia} --net house"))
    wait("the service", lambda: succeeds(f"name publish pay@BANKDEFF {till.address} --net owner"))
    pay = f"send pay@BANKDEFF {write('payment', bytes(200))} --net {payer.dir} --timeout 3"
    wait("a first payment", lambda: succeeds(pay))
    # The gift needs only two. A holder that has never heard the first cannot tell that its disk has lost nothing.
    for holder in third, second:
        wait(f"a vote at the {holder.name}", partial(succeeds, f"name give BANKDEFF {owner.ia} --net {holder.name}"))

    net.cut(trunk)
    wait("the move", lambda: succeeds(f"name give BANKDEFF {second.ia} --move --net second"))
    time.sleep(10)
    after = within(100, lambda: succeeds(pay), gap=1)
    judge(after, f"the former owner is paid {10 + (after or 0):.0f} s after the move", "it is not paid")
