"""A router that is restored with replaced secrets stops once a replica tells it so.

A router's whole machine is restored from before its secrets were replaced, while the replica is down. Its folder agrees
with itself, so only a replica can tell. It must not run on the replaced key once one is back. Control: the replica runs
throughout.
"""

import shutil

from harness.clearing import house_bank_and_shop
from harness.commands import pki
from harness.setting import CONTROL
from harness.timing import comes_true
from harness.verdict import judge, need


def test_restored_router_stops_once_a_replica_is_back() -> None:
    _, bank, shop, _ = house_bank_and_shop()
    shutil.copytree("bank-router", "before")
    pki("keys --replace forwarding --net bank")
    bank.export()
    bank.stop()
    bank.start()
    need(comes_true(30, lambda: bank.reaches(shop)), "no paths")

    bank.stop("router")
    if not CONTROL:
        bank.stop(1)
    shutil.rmtree("bank-router")
    shutil.copytree("before", "bank-router")
    bank.start("router")

    def is_refused() -> bool:
        return not bank.running["router"].is_running()

    if not CONTROL:
        comes_true(3, is_refused)
        bank.start(1)
        need(comes_true(15, bank.status), "the replica is not back")
    judge(not comes_true(5, is_refused), "the router runs on the replaced key", "it does not")
