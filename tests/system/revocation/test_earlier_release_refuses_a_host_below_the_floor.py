"""A revoked host stays out at a member that has yet to upgrade, however many are revoked after it.

The shop runs the earlier release. The bank revokes a host and 1,031 others. Then the shop's receiver restarts, with a
replica on an empty disk. Control: there are 1,001 others.
"""

import shutil
import time
from pathlib import Path

import pytest

from harness.commands import pki
from harness.domains import Network
from harness.setting import CONTROL, LAST_RELEASE
from harness.timing import wait
from harness.verdict import Fault, judge, need

from .long_list import write_revocations

OTHERS = 1000 if CONTROL else 1030


@pytest.mark.upgrade
@pytest.mark.xfail(raises=Fault, strict=False, reason="TD-1: an earlier release knows no floor")
def test_earlier_release_refuses_a_host_below_the_floor() -> None:
    net = Network(LAST_RELEASE)
    house = net.add("house", "7-ff00:0:1", core=True)
    bank, shop = net.add("bank", "7-ff00:0:10"), net.add("shop", "7-ff00:0:11")
    net.link(house, "child", bank)
    net.link(house, "child", shop)
    net.found(house)
    net.start()
    for member in house, bank:
        member.stop()
        member.start()
    wait("paths", lambda: shop.reaches(bank))
    till, first, second = shop.host("till"), bank.host("first"), bank.host("second")

    def start_till() -> None:
        words = ["recv", "--net", "till", "--bind", f"{till.ip}:31000"]
        till.launch(LAST_RELEASE, *words, stdout=Path("till.out"), stderr=Path("till.log"))

    start_till()
    first.must_pay(till)
    shutil.copytree("first", "loot")
    first.revoke()
    first.must_not_pay(till)
    second.revoke()
    write_revocations(bank, OTHERS, like=second.digest)
    bank.reload()
    wait("the revocations", lambda: len(shop.status()["revoked_keys"]) > 1000)
    till.stop()
    shop.stop(1)
    shutil.rmtree("shop-1")
    pki("export replica --net shop --out shop-1", program=LAST_RELEASE)
    shop.start(1, program=LAST_RELEASE)
    wait("the revocations", lambda: len(shop.status().get("revoked_keys", [])) > 1000)
    start_till()
    honest = bank.host("honest")
    need(honest.pays(till, 30), f"an honest host cannot pay: {honest.said}")
    time.sleep(5)
    shutil.rmtree("first")
    shutil.copytree("loot", "first")
    has_paid = first.pays(till, 3)
    judge(has_paid, f"the revoked host pays again; the bank says {bank.page('/health')}", "it stays out")
