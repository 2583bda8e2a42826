"""`doctor` finds no "short certificate" in the last minutes before a coming TRC ends the old root (O6).

Control: a grace of 2 h.
"""

import subprocess
import time

from harness.commands import pki, tell
from harness.domains import Network
from harness.joining import ceremony
from harness.setting import CONTROL, TESSA
from harness.timing import comes_true
from harness.verdict import judge, need


def test_doctor_calls_no_certificate_short_before_a_new_trc() -> None:
    net = Network()
    house, bank = net.add("house", "7-ff00:0:1", core=True), net.add("bank", "7-ff00:0:10")
    net.link(house, "child", bank)
    trc = net.found(house)
    net.start()
    need(comes_true(30, lambda: bank.reaches(house)), "no paths")
    pki(f"cert {house.isd_as} root --net house --out root.crt")
    house.reload()
    starts = time.strftime("--starts %Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 120))
    update = ceremony("S2", [house], f"root.crt --grace {'2h' if CONTROL else '0s'} {starts}", trc)
    tell(f"trc publish {update} --net house")
    time.sleep(4)
    said = subprocess.run([TESSA, "doctor", "--net", "bank"], capture_output=True, text=True).stdout
    need(bank.page("/health").strip() == "ok", "an alarm")
    judge("short certificate" in said, f"/health is ok, and doctor says: {said}", "doctor finds no short certificate")
