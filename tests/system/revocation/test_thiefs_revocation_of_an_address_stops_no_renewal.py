"""After the runbook for a stolen replica, the timer renews a host whose address the thief had revoked.

The bank pulls meanwhile, as for a backup. Control: the thief revokes the host's key.
"""

from harness.clearing import house_bank_and_shop
from harness.commands import tell
from harness.setting import CONTROL
from harness.verdict import judge
from restores.runbooks import answer_a_stolen_replica, copy


def test_thiefs_revocation_of_an_address_stops_no_renewal() -> None:
    house, bank, shop, _ = house_bank_and_shop()
    teller, till = bank.host("teller"), shop.host("till").recv()
    teller.must_pay(till)
    bank.reload()
    copy("bank-1", "loot")
    tell(f"host revoke {'teller.pub' if CONTROL else f'--ip {teller.ip}'} --net loot")
    teller.must_not_pay(till)
    tell("pull --net bank")
    answer_a_stolen_replica(bank, house)
    teller.must_pay(till)
    timer = teller.grant(check=False)
    judge(timer.returncode, f"the honest host is not renewed: {timer.stdout}", "it is renewed")
