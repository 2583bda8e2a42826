"""A router that is restored with replaced secrets does not run on them, although no replica is up to tell it.

Control: the replica runs.
"""

import shutil

import pytest

from harness.clearing import house_and_bank
from harness.commands import pki
from harness.setting import CONTROL
from harness.timing import comes_true
from harness.verdict import Fault, judge, need


@pytest.mark.xfail(raises=Fault, reason="OP-94: only a replica can tell a router that its whole machine is old")
def test_restored_router_forwards_nothing_on_replaced_secrets() -> None:
    _, bank, _ = house_and_bank()
    shutil.copytree("bank-router", "before")
    pki("keys --replace forwarding --net bank")
    bank.export()
    bank.stop()
    shutil.rmtree("bank-router")
    shutil.copytree("before", "bank-router")
    bank.start("router", *[1] * CONTROL)

    def has_ended() -> bool:
        return not bank.running["router"].is_running()

    ran = not comes_true(5, has_ended)
    if not CONTROL:
        bank.start(1)
    need(comes_true(30, has_ended), "it runs on beside a replica")
    judge(ran, "the router ran on the replaced key until a replica was back", "it did not")
