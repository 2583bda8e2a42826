"""A renewal that exits 0 does not cut off the host that has succeeded a revoked one at its address.

Another folder of the member's renews it off line, into an empty folder that is then copied to the host. Control: the
folder that first granted it does so.
"""

import shutil

import pytest

from harness.commands import pki, tell
from harness.setting import CONTROL
from harness.verdict import Fault, held, judge
from revocation.by_address import unrecorded_teller


@pytest.mark.xfail(raises=Fault, reason="WR-5: a successor's renewed grant is revoked from the start")
def test_offline_renewal_cuts_no_successor_off() -> None:
    _, _, teller, till = unrecorded_teller()
    tell(f"host revoke --ip {teller.ip} --force --net bank")
    teller.must_not_pay(till)
    shutil.rmtree("teller")
    pki("host key --net teller --out next.pub")
    grant = f"host grant next.pub --ip {teller.ip}"
    pki(f"{grant} --successor --net bank --out teller")
    teller.gateway().must_pay(till)
    if tell(f"{grant} --net {'bank' if CONTROL else 'other'} --out parcel", offline=True, check=False).returncode:
        held("the renewal is refused")
    shutil.copytree("parcel", "teller", dirs_exist_ok=True)
    teller.stop()
    judge(not teller.pays(till, 8), f"the successor cannot pay: {teller.said}", "it pays on")
