"""`doctor` says that a host is revoked, also where that was by its address.

Control: the host's key is revoked.
"""

from harness.commands import tell, tessa
from harness.setting import CONTROL
from harness.timing import wait
from harness.verdict import judge
from revocation.by_address import unrecorded_teller


def test_doctor_finds_a_host_revoked_by_address() -> None:
    _, _, teller, till = unrecorded_teller()
    teller.gateway().must_pay(till)
    tell(f"host revoke {'teller.pub' if CONTROL else f'--ip {teller.ip}'} --force --net bank")
    wait("the gateway's alarm", lambda: "is revoked" in teller.page("/health"))
    said = tessa("doctor --net teller", check=False).stdout
    judge("is revoked" not in said, f"doctor says: {said}", "doctor names the revocation")
