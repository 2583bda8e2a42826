"""OP-50: In the last 337 s before a coming TRC ends the old root, `doctor` exits 1 with a false "short certificate".

O6. The members can sign, and the fix that it names does nothing. Control: a grace of 2 h.
"""

import os
import subprocess
import time

from harness import CONTROL, Network, ceremony, need, pki, run, tell, verdict, within


def main() -> None:
    net = Network()
    house, bank = net.add("house", "7-ff00:0:1", core=True), net.add("bank", "7-ff00:0:10")
    net.link(house, "child", bank)
    trc = net.found(house)
    net.start()
    need(within(30, lambda: bank.reaches(house)), "no paths")
    pki(f"cert {house.isd_as} root --net house --out root.crt")
    house.reload()
    starts = time.strftime("--starts %Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 120))
    update = ceremony("S2", [house], f"root.crt --grace {'2h' if CONTROL else '0s'} {starts}", trc)
    tell(f"trc publish {update} --net house")
    time.sleep(4)
    program = os.environ["TESSA_BIN"] + "/tessa"
    said = subprocess.run([program, "doctor", "--net", "bank"], capture_output=True, text=True).stdout
    need(bank.page("/health").strip() == "ok", "an alarm")
    verdict("short certificate" in said, f"/health is ok, and doctor says: {said}", "doctor finds no short certificate")


run(main)
