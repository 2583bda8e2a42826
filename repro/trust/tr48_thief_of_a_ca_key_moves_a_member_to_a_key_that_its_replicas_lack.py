"""TR-48: the thief of a CA replica's folder has the bank's next key certified, and the CA's key is then revoked.

The bank's replica has only the key that it uses. It must pay again with no step of its own.
Control: there is no thief.
"""

import time

from clearing import house_bank_and_shop
from harness import CONTROL, need, pki, run, tell, verdict, within
from thief import certify_next_key


def main() -> None:
    house, bank, shop, _ = house_bank_and_shop()
    payer, till = bank.host("payer"), shop.host("till").recv()
    payer.must_pay(till)
    if not CONTROL:
        certify_next_key(house, bank, shop)

    stolen = [line.split()[0] for line in pki("digests --net house-1").stdout.splitlines()]
    pki("keys --replace ca --net house")
    house.export("--next")
    house.stop(1)
    house.start(1)
    need(within(15, lambda: house.reaches(shop)), "the house is not back")
    for digest in stolen:
        tell(f"revoke {house.isd_as} {digest} --net house")
    house.reload()
    time.sleep(4)
    took = within(20, lambda: bank.reaches(shop) and payer.pays(till))
    verdict(
        not took,
        f"the bank cannot pay: {bank.page('/health').strip()}",
        f"the bank paid {4 + (took or 0):.0f} s after the revocation",
    )


run(main)
