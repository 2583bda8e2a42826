"""A revocation reaches a gateway whose own replicas are down.

The bank revokes a host, which then tries to pay the shop. Each payment opens a new session. Control: the shop's
replicas run.
"""

import shutil
import time

import pytest

from harness.applications import Application
from harness.clearing import house_bank_and_shop
from harness.setting import CONTROL
from harness.timing import comes_true
from harness.verdict import judge, need, say


@pytest.mark.long
def test_reaches_a_host_without_replicas() -> None:
    house, bank, shop, _ = house_bank_and_shop()
    application = Application()
    stolen, till = bank.host("stolen"), shop.host("till").gateway(f"--deliver-to http://127.0.0.1:{application.port}/")
    stolen.must_pay(till)
    shutil.copytree("stolen", "loot")
    if not CONTROL:
        shop.stop(1)
    stolen.revoke()
    need(comes_true(8, lambda: stolen.digest in house.status()["revoked_keys"]), "the house has no revocation")
    time.sleep(30)
    shutil.rmtree("stolen")
    shutil.copytree("loot", "stolen")
    has_paid = stolen.pays(till, 10)
    say(f"the shop's gateway says: {till.page('/health').strip()}")
    judge(has_paid, "30 s after its revocation, the host opened a session and paid", f"it cannot pay: {stolen.said}")
