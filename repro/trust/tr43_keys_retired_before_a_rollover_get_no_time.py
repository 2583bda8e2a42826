"""TR-43: the members move on to their next keys, and the root is replaced later, both as docs/joining.md says.

B11, L10: the payer's replica is paused around the end of the grace. Its gateway should keep its paths for 6 s more, but
drops them at once, and payments wait for the replica. Control: the keys are retired just after the TRC is published.
"""

import time

from clearing import house_bank_and_shop
from harness import CONTROL, ceremony, note, pki, run, tell, verdict

GRACE = 8
PAUSED = (GRACE - 5, GRACE + 3.5)


def main():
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
    note("; ".join(failed))
    verdict(failed, f"{len(failed)} payments failed around the end of the grace", "no payment failed")


run(main)
