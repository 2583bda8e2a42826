"""A root that is not a member's CA revokes a stolen next key, which has had no certificate yet.

The CA is paused meanwhile, in place of a link's delay. Control: it is not.
"""

import shutil

from certificates.two_cas import house_second_and_bank, pays
from harness.commands import pki, tell
from harness.domains import SPREAD
from harness.setting import CONTROL
from harness.timing import comes_true
from harness.verdict import judge, need


def test_second_root_revokes_a_stolen_next_key() -> None:
    house, _, bank, _ = house_second_and_bank()
    till = house.host("till").recv()
    bank.reload("--next")
    shutil.copytree("bank-1", "stolen", ignore=shutil.ignore_patterns("data"))
    need(comes_true(30, lambda: pays("stolen", till)), "the stolen folder cannot pay")
    if not CONTROL:
        house.signal("STOP", 1)
    for line in pki("digests --whole --net bank-1").stdout.splitlines():
        tell(f"revoke {bank.isd_as} {line.split()[0]} --net second", check=False)
    house.signal("CONT", 1)

    def is_on_third_key() -> bool:
        pki("pull --net bank", check=False)
        bank.reload()
        return pki("digests --net bank-1").stdout.split()[1].endswith("next-002.key") and pays("bank-1", till)

    has_recovered = comes_true(60, is_on_third_key)
    has_ended = comes_true(SPREAD, lambda: not pays("stolen", till))
    need(has_recovered or not has_ended, "the bank cannot pay")
    judge(not has_ended, "the stolen folder pays", "both keys have ended")
