"""A host that the operator has revoked stays revoked through a restore and the runbook "A member's own folder".

The backup and the last export are from before the revocation, which the restore's `pull` fetches. The member's timer
then grants every host again. Control: no restore.
"""

from harness.clearing import house_and_bank
from harness.commands import tell
from harness.domains import SPREAD
from harness.setting import CONTROL
from harness.verdict import judge
from restores.runbooks import answer_a_stolen_folder, copy


def test_host_stays_revoked_through_a_restore_and_new_keys() -> None:
    house, bank, _ = house_and_bank()
    teller, other, till = bank.host("teller"), bank.host("other"), house.host("till").recv()
    teller.must_pay(till)
    copy("bank", "backup")
    tell("host revoke teller.pub --net bank")
    teller.must_not_pay(till)
    if not CONTROL:
        copy("backup", "bank")
    tell("catch-up --net bank")
    tell("pull --net bank")
    bank.reload()

    answer_a_stolen_folder(bank, house, lambda: None)
    other.grant()
    teller.grant(check=False)
    other.must_pay(till)
    judge(teller.pays(till, SPREAD), "the revoked host is granted again, and pays", "it stays revoked")
