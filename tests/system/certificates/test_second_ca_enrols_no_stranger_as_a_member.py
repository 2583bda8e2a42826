"""A second CA certifies no other keys for a member unless it is told to replace them.

A newcomer's request names the bank by mistake. It is approved on line, and then off line, where the folder cannot know.
Control: the request goes to the bank's own CA.
"""

import shutil
import time

from certificates.two_cas import house_second_and_bank, pays
from harness.commands import pki, tell
from harness.setting import CONTROL
from harness.timing import comes_true
from harness.verdict import fault, held, judge


def test_second_ca_enrols_no_stranger_as_a_member() -> None:
    house, second, bank, trc = house_second_and_bank()
    till, ca = house.host("till").recv(), house if CONTROL else second
    pki(f"trc publish {trc} --net newcomer")
    pki("keys --net newcomer")
    pki(f"request {bank.isd_as} --net newcomer --out newcomer.csr")
    # Certificates are dated in whole seconds.
    time.sleep(2)
    approve = f"approve newcomer.csr --net {ca.name} --out newcomer.pem"
    if tell(approve, check=False).returncode == 0:
        fault("`approve` has asked for no --replace")
    if tell(approve, check=False, offline=True).returncode:
        held("it was refused off line too")
    ca.reload()
    pki("accept newcomer.pem --net newcomer")
    shutil.copy("bank/topology.json", "newcomer")
    judge(comes_true(8, lambda: pays("newcomer", till)), "the newcomer pays as the bank", "its chain does not spread")
