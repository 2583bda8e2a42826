"""A CA that was not told of a `retire` brings back no retired key, although it starts cut off and with an empty disk.

Control: it keeps its disk.
"""

import shutil
import time

import pytest

from certificates.two_cas import end_first_key, house_second_and_bank, pays
from harness.commands import pki
from harness.setting import CONTROL
from harness.timing import comes_true
from harness.verdict import judge, need


@pytest.mark.long
def test_cut_off_ca_certifies_no_retired_key() -> None:
    house, second, bank, trc = house_second_and_bank()
    till = end_first_key(house, second, bank, trc)
    pki("approve bank.csr --net second --out spare.pem", offline=True)
    second.export()
    second.stop()
    if not CONTROL:
        shutil.rmtree("second-1/data")
    second.start(1)
    need(comes_true(30, second.status), "the replica is not back")
    # A CA waits 5 s for a neighbour.
    time.sleep(8)
    second.start("router")
    paid = comes_true(10 if CONTROL else 60, lambda: pays("scrapped", till))
    need(comes_true(30, lambda: pays("bank-1", till)), "the key in use cannot pay")
    judge(paid, "the retired key pays again", "it stays retired")
