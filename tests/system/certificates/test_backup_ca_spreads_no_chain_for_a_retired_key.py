"""A backup CA that approves a member's first request off line brings back no retired key.

Its replica is reloaded, and then restarted. Control: it approves on line.
"""

from certificates.two_cas import end_first_key, house_second_and_bank, pays
from harness.commands import tell
from harness.setting import CONTROL
from harness.timing import comes_true
from harness.verdict import judge


def test_backup_ca_spreads_no_chain_for_a_retired_key() -> None:
    house, second, bank, trc = house_second_and_bank()
    till = end_first_key(house, second, bank, trc)
    tell("approve bank.csr --rank 1 --net second --out spare.pem", offline=not CONTROL)
    second.reload()
    paid = comes_true(8, lambda: pays("scrapped", till))
    second.stop(1)
    second.start(1)
    judge(paid or comes_true(8, lambda: pays("scrapped", till)), "the retired key pays again", "it stays retired")
