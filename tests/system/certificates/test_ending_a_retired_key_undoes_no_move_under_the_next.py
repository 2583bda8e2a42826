"""Revoking a retired key undoes no move that the operator has made since, from the member's own folder.

Another service was once published from a replica's folder. Nothing is stolen. Control: that one is published from the
member's own too.
"""

import time

from harness.clearing import house_and_bank
from harness.commands import pki, tell, tessa
from harness.domains import SPREAD
from harness.setting import CONTROL
from harness.timing import wait
from harness.verdict import judge
from restores.runbooks import give_bic, is_paid_by_name, keys_in, publish


def test_ending_a_retired_key_undoes_no_move_under_the_next() -> None:
    house, bank, _ = house_and_bank()
    former, present, payer = bank.host("former").recv(), bank.host("present").recv(), house.host("payer")
    payer.must_pay(former)
    give_bic(bank)
    tessa(f"name publish cards@BANKDEFF {former.address} --net {'bank' if CONTROL else 'bank-1'}")
    publish(former)

    [key] = keys_in("bank-1")
    bank.reload("--next")
    # Certificates are dated in whole seconds.
    time.sleep(1.5)
    tell(f"retire {bank.isd_as} --net house")
    house.reload()

    def has_moved() -> bool:
        pki("pull --net bank", check=False)
        bank.reload()
        return key not in keys_in("bank-1")

    wait("the next key's certificate", has_moved)
    time.sleep(SPREAD)
    publish(present)
    wait("the move", lambda: is_paid_by_name(payer, present))
    tell(f"revoke {bank.isd_as} {key} --net house")
    time.sleep(SPREAD)
    payer.must_pay(former)
    judge(
        not any(is_paid_by_name(payer, present) for _ in range(3)),
        f"the name leads {'to the former address' if is_paid_by_name(payer, former) else 'nowhere'}",
        "the move stays",
    )
