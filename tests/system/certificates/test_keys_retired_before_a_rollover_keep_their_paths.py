"""A gateway keeps its paths for 6 s past a grace, also if the keys were retired before the rollover (B11, L10).

The members move on to their next keys, and the root is replaced later. The payer's replica is paused around the end of
the grace. Control: the keys are retired just after the TRC is published.
"""

import time

from harness.clearing import house_bank_and_shop
from harness.commands import pki, tell
from harness.joining import ceremony
from harness.setting import CONTROL
from harness.verdict import judge, say

GRACE = 8
PAUSED = (GRACE - 5, GRACE + 3.5)


def test_keys_retired_before_a_rollover_keep_their_paths() -> None:
    house, bank, shop, first = house_bank_and_shop()
    payer, till = bank.host("payer").gateway(), shop.host("till").recv()
    payer.must_pay(till)
    time.sleep(6)
    for member in house, bank, shop:
        member.reload("--next")

    def retire():
        tell("retire --all --net house")
        house.reload("--next")

    if not CONTROL:
        retire()
    time.sleep(1.5)
    pki(f"cert {house.isd_as} root --net house --out root.crt")
    house.reload("--next")
    trc = ceremony("ISD7-S2", [house], f"root.crt --grace {GRACE}s", first)
    began = time.monotonic()
    tell(f"trc publish {trc} --net house")
    if CONTROL:
        time.sleep(1)
        retire()

    failed, is_paused = [], False
    while (at := time.monotonic() - began) < PAUSED[1]:
        if at > PAUSED[0] and not is_paused:
            bank.signal("STOP", 1)
            is_paused = True
        if payer.pay(till, timeout=1) != "acknowledged":
            failed.append(f"{at - GRACE:+.1f} s: {payer.said}")
        time.sleep(0.05)
    bank.signal("CONT", 1)
    payer.must_pay(till)
    say("; ".join(failed))
    judge(failed, f"{len(failed)} payments failed around the end of the grace", "no payment failed")
