"""The bank moves a service, with no export, and is then banned. Meanwhile the other replicas restart, and its own gets an empty disk.

A restart drops a list whose key does not count just then. So after the lift the last export's list is in force, with no alarm,
and the retired instance is paid. Control: the others do not restart.
"""

import shutil
import time

from harness.clearing import house_bank_and_shop
from harness.commands import tell
from harness.domains import SPREAD
from harness.setting import CONTROL
from harness.timing import within
from harness.verdict import judge, need
from names.operating import give, name, paid_by_name


def test_services_outlast_restarts_during_a_ban() -> None:
    house, bank, shop, _ = house_bank_and_shop()
    retired, present, payer = bank.host("retired").recv(), bank.host("present").recv(), shop.host("payer")
    payer.must_pay(present)

    def paid() -> str:
        return paid_by_name(payer, "payments@BANKDEFF", retired, present)

    give("BANKDEFF", bank, house)
    name(f"publish payments@BANKDEFF {retired.address} --net bank")
    bank.reload()
    name(f"publish payments@BANKDEFF {present.address} --net bank")
    need(within(10, lambda: paid() == "present"), "the change has not spread")
    time.sleep(3)

    tell(f"ban {bank.isd_as} --net house")
    time.sleep(3)
    for member in () if CONTROL else (house, shop):
        member.stop(1)
        member.start(1)
        need(within(20, lambda: shop.reaches(house)), "no paths after a restart")
        time.sleep(2)
    bank.stop(1)
    shutil.rmtree("bank-1/data")
    bank.start(1)
    time.sleep(4)
    tell(f"ban {bank.isd_as} --lift --net house")
    payer.must_pay(present)
    time.sleep(SPREAD)
    got = paid()
    judge(
        got != "present",
        f"payments@BANKDEFF goes to {got or 'nobody'}; the bank's /health: {bank.page('/health')}",
        "the last list is in force",
    )
