"""The thief of a root's key certifies nine keys in the bank's name. The root is then replaced with no grace.

T1, T5: after that runbook the CA gives every member a new certificate. But the forged chains have displaced the
bank's own, so the CA takes its register for out of date. Control: the thief certifies one key.
"""

import shutil
import time
from pathlib import Path

from harness import CONTROL, Network, pki, replace_root, run, verdict


def main() -> None:
    net = Network()
    house = net.add("house", "7-ff00:0:1", core=True)
    bank, shop = net.add("bank", "7-ff00:0:10"), net.add("shop", "7-ff00:0:11")
    net.link(house, "child", bank)
    net.link(house, "child", shop)
    trc = net.found(house)
    net.start()
    teller, till = bank.host("teller").gateway(), shop.host("till").recv()
    teller.must_pay(till)

    shutil.copytree("house", "thief")
    Path("thief/topology.json").unlink()
    for n in range(1 if CONTROL else 9):
        shutil.copytree("bank/certs", f"forger{n}/certs")
        shutil.copy("bank/topology.json", f"forger{n}")
        pki(f"keys --net forger{n}")
        pki(f"request {bank.isd_as} --net forger{n} --out forged.csr")
        pki(f"approve forged.csr --replace --net thief --out forged{n}.pem")
        # So the network hears of that chain.
        shutil.copy(f"forged{n}.pem", "house-1/crypto/ca/issued")
        house.signal("HUP", 1)
        time.sleep(1.1)
    for it in Path("house-1/crypto/ca/issued").glob("forged*"):
        it.unlink()

    replace_root(house, [house], trc, grace="0s")
    time.sleep(6)
    verdict(
        not teller.pays(till, 15),
        f"20 s after the replacement: {teller.said}; the CA says: {house.page('/health').strip()}",
        "the bank paid again",
    )


run(main)
