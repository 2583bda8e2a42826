"""`keys --replace forwarding` can be repeated in a folder that only the last release has exported.

Such a folder has no `crypto/handed-out.txt`. Old paths must work once the router has the new key.
Control: the folder has that file.
"""

import time
from pathlib import Path

from harness.clearing import house_and_bank
from harness.commands import pki, tell
from harness.setting import CONTROL
from harness.verdict import judge


def test_repeated_replacement_keeps_an_upgraded_members_forwarding_key() -> None:
    house, bank, _ = house_and_bank()
    teller, till = bank.host("teller"), house.host("till").recv()
    teller.must_pay(till)
    if not CONTROL:
        Path("bank/crypto/handed-out.txt").unlink(missing_ok=True)
    for _ in range(2):
        tell("keys --replace forwarding --net bank")
    pki("export router --net bank --out bank-router")
    bank.signal("HUP", "router")
    time.sleep(3)
    judge(not teller.pays(till, 10), f"no payment passes: {teller.said}", "the old paths work")
