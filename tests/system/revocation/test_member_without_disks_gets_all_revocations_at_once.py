"""A member that has lost its disks has all revocations again sooner than a round, however many there are (SV-9).

A hundred members that do not run have revoked 1,000 hosts each. The shop's only replica starts on an empty disk.
Control: there are ten such members.
"""

import shutil
import time

import pytest

from harness import joining
from harness.commands import pki
from harness.domains import Member, Network
from harness.setting import CONTROL
from harness.timing import wait
from harness.verdict import judge

from .long_list import write_revocations

REVOKERS, EACH = 10 if CONTROL else 100, 1000
ROUND = 25


def pieces(member: Member) -> int:
    lines = member.page("/metrics").splitlines()
    return sum(int(float(it.split()[1])) for it in lines if it.startswith("tessa_trust_pieces"))


@pytest.mark.full_only
def test_member_without_disks_gets_all_revocations_at_once() -> None:
    net = Network()
    house, shop = net.add("house", "7-ff00:0:1", core=True), net.add("shop", "7-ff00:0:11")
    net.link(house, "child", shop)
    trc = net.found(house)
    pki("host key --net old --out old.pub")
    absent = [Network().add(f"absent{n}", f"7-ff00:2:{n + 1:x}") for n in range(REVOKERS)]
    for member in absent:
        joining.enrol(member, house, trc)
        pki(f"host revoke old.pub --force --net {member.name}", check=False)
    net.start()
    shop.stop(1)
    for member in absent:
        write_revocations(member, EACH, into="house-1")
    house.signal("HUP", 1)
    wait("the revocations", lambda: pieces(house) > REVOKERS * EACH, 100, 1)
    all_pieces = pieces(house)
    shutil.rmtree("shop-1")
    shop.export()
    began = time.monotonic()
    shop.start(1)
    held = {0: 0.0}
    while max(held) < all_pieces and time.monotonic() < began + 3 * ROUND:
        time.sleep(1)
        held.setdefault(pieces(shop), round(time.monotonic() - began, 1))
    judge(time.monotonic() > began + ROUND, f"it has so many pieces after so many seconds: {held}")
