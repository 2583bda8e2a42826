"""A renewal that exits 0 does not cut off the host that has succeeded a revoked one at its address.

Another folder of the member's renews it off line, into an empty folder that is then copied to the host. Control: the
folder that first granted it does so.
"""

import shutil

from harness.commands import pki, tell
from harness.setting import CONTROL
from harness.timing import wait
from harness.verdict import fault, held
from revocation.by_address import unrecorded_teller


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
    if not teller.pays(till, 8):
        fault(f"the successor cannot pay: {teller.said}")
    teller.gateway()
    wait("the alarm", lambda: CONTROL or "--successor" in teller.page("/health"))
    pki(f"{grant} --successor --net other --out parcel", offline=True)
    shutil.copytree("parcel", "teller", dirs_exist_ok=True)
    wait("the alarm's end", lambda: teller.pays(till) and "--successor" not in teller.page("/health"))
    held("it pays on")
