"""A member recovers by itself from what the thief of a root's key has done.

The thief of a root's key has the bank's next key certified, and the root is then replaced with no grace. The bank's
replica has only the key that it uses. It must pay again with no step of its own. Control: there is no thief.
"""

import time

from certificates.thief import certify_next_key
from harness.clearing import house_bank_and_shop
from harness.commands import pki, tell
from harness.joining import ceremony
from harness.setting import CONTROL
from harness.timing import comes_true
from harness.verdict import judge


def test_member_recovers_from_a_stolen_root_key() -> None:
    house, bank, shop, first = house_bank_and_shop()
    payer, till = bank.host("payer"), shop.host("till").recv()
    payer.must_pay(till)
    if not CONTROL:
        certify_next_key(house, bank, shop)

    pki(f"cert {house.isd_as} root --net house --out root.crt")
    house.reload()
    tell(f"trc publish {ceremony('ISD7-S2', [house], 'root.crt --grace 0s', first)} --net house")
    time.sleep(4)
    took = comes_true(20, lambda: bank.reaches(shop) and payer.pays(till))
    judge(
        not took,
        f"the bank cannot pay: {bank.page('/health').strip()}",
        f"the bank paid {4 + (took or 0):.0f} s after the new TRC",
    )
