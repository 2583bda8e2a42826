"""A host that shares a router's folder still starts after an export, which drops `host_ip` from tessa.json.

Control: no export.
"""

from harness.clearing import house_bank_and_shop
from harness.setting import CONTROL
from harness.verdict import judge


def test_export_leaves_a_host_in_the_same_folder_its_address() -> None:
    _, bank, shop, _ = house_bank_and_shop()
    teller, till = bank.host("bank-router"), shop.host("till").recv()
    teller.must_pay(till)
    if not CONTROL:
        bank.reload()
    judge(not teller.pays(till, 20), f"after the export: {teller.said}")
