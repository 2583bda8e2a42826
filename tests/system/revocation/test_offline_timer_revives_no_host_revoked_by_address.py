"""A host that is revoked by its address stays so, although the folder that granted it renews it off line.

Control: the host's key is revoked.
"""

from harness.commands import tell
from harness.setting import CONTROL
from harness.verdict import judge
from revocation.by_address import unrecorded_teller


def test_offline_timer_revives_no_host_revoked_by_address() -> None:
    _, _, teller, till = unrecorded_teller()
    tell(f"host revoke {'teller.pub' if CONTROL else f'--ip {teller.ip}'} --force --net bank")
    teller.must_not_pay(till)
    tell(f"host grant teller.pub --ip {teller.ip} --net other --out teller", offline=True, check=False)
    judge(teller.pays(till, 8), "the revoked key pays again", "it stays revoked")
