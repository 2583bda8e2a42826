"""A second CA certifies no stranger as the bank, although its replica is cut off and has lost its disk.

Control: that replica is down, so the folder has no answer at all.
"""

import shutil
import time

from certificates.two_cas import house_second_and_bank, pays
from harness.commands import pki, tell
from harness.setting import CONTROL
from harness.timing import comes_true, wait
from harness.verdict import held, judge


def test_cut_off_ca_approves_no_stranger() -> None:
    house, second, bank, trc = house_second_and_bank()
    till = house.host("till").recv()
    second.stop()
    bank.stop()
    for folder in "second-1/data", "bank", "bank-1", "bank-router":
        shutil.rmtree(folder)
    if not CONTROL:
        second.start(1)
        wait("the replica's start", second.status)
    time.sleep(6)

    pki(f"trc publish {trc} --net bank")
    pki("keys --net bank")
    pki(f"request {bank.isd_as} --net bank --out new.csr")
    if tell("approve new.csr --net second --out new.pem", check=False).returncode:
        held("the stranger is refused")
    tell("accept new.pem --net bank")
    second.reload()
    second.start("router", *[1] * CONTROL)
    bank.describe()
    bank.export()
    bank.start()
    judge(comes_true(12, lambda: pays("bank-1", till)), "the stranger pays as the bank", "it gets no certificate")
