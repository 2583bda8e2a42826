"""A replica that was down from before a service's move until after its key's revocation does not list the former address.

It comes back alone, and its siblings follow. Control: it has seen the move.
"""

import time

from harness.clearing import house_and_bank
from harness.commands import tell, tessa
from harness.domains import SPREAD
from harness.setting import CONTROL
from harness.timing import comes_true, wait
from harness.verdict import fault, judge
from restores.runbooks import copy, give_bic, is_paid_by_name, keys_in, publish


def test_replica_that_missed_a_move_lists_no_former_address() -> None:
    house, bank, _ = house_and_bank(replicas=3)
    former, present, payer = bank.host("former").recv(), bank.host("present").recv(), house.host("payer")
    payer.must_pay(former)
    give_bic(bank)
    tessa(f"name publish cards@BANKDEFF {former.address} --net bank")
    publish(former)
    copy("bank-1", "elsewhere")
    # So that the third replica, too, has the list on its disk. Certificates are dated in whole seconds.
    time.sleep(2)
    bank.export("--next")
    if not CONTROL:
        bank.stop(3)
    publish(present, "elsewhere")
    time.sleep(2)
    bank.stop(*(n for n in bank.replicas if n in bank.running))
    tell(f"revoke {bank.isd_as} {keys_in('elsewhere')[0]} --net house")

    bank.start(3)
    payer.must_pay(former)
    if comes_true(SPREAD, lambda: is_paid_by_name(payer, former)):
        fault("the former address is paid")
    bank.start(1)
    wait("the other service", lambda: former.ip in tessa("name show cards@BANKDEFF --net house", check=False).stdout)
    judge(
        is_paid_by_name(payer, former),
        "the former address is paid beside a sibling",
        "only the unmoved service is back",
    )
