"""A revocation keeps what the next key has endorsed, and brings back no former address, also on a new disk.

`elsewhere` is a replica's folder, which has no next key. Controls: it publishes nothing, or the disk stays.
"""

import shutil
import time

from harness.clearing import house_and_bank
from harness.commands import tell, tessa
from harness.domains import SPREAD
from harness.setting import CONTROL
from harness.timing import comes_true, wait
from harness.verdict import fault, held, judge
from restores.runbooks import NAME, copy, give_bic, is_paid_by_name, keys_in, publish


def test_endorsed_list_outlasts_a_later_one_where_they_agree() -> None:
    house, bank, _ = house_and_bank()
    former, present, payer = bank.host("former").recv(), bank.host("present").recv(), house.host("payer")
    payer.must_pay(former)
    give_bic(bank)
    publish(former)
    bank.reload()
    copy("bank-1", "elsewhere")
    publish(present)
    tessa(f"name publish cards@BANKDEFF {present.address} --net bank")
    if not CONTROL:
        publish(former, "elsewhere")
    bank.stop(1)
    shutil.copy("bank/crypto/as/next-001.key", "bank-1/crypto/as")
    tell(f"revoke {bank.isd_as} {keys_in('elsewhere')[0]} --net house")
    bank.start(1)
    payer.must_pay(former)
    if comes_true(SPREAD, lambda: is_paid_by_name(payer, former)):
        fault("the former address is paid")
    is_kept = comes_true(30, lambda: present.ip in tessa("name show cards@BANKDEFF --net house", check=False).stdout)
    judge(not is_kept, "the operator's other service is lost", "only the operator's word stays")


def test_new_disk_brings_back_no_former_address() -> None:
    house, bank, _ = house_and_bank()
    former, present, payer = bank.host("former").recv(), bank.host("present").recv(), house.host("payer")
    payer.must_pay(former)
    give_bic(bank)
    publish(former)
    copy("bank-1", "elsewhere")
    publish(present, "elsewhere")
    bank.stop(1)
    # Certificates are dated in whole seconds.
    time.sleep(1.5)
    tell(f"revoke {bank.isd_as} {keys_in('elsewhere')[0]} --net house")
    if not CONTROL:
        shutil.rmtree("bank-1/data")
    bank.export("--next")
    bank.start(1)
    payer.must_pay(former)
    if comes_true(SPREAD, lambda: is_paid_by_name(payer, former)):
        fault("the former address is paid")
    wait("the alarm", lambda: "name publish" in bank.page("/health"))
    wait("a turn", lambda: not tessa(f"name publish {NAME} {present.address} --net bank", check=False).returncode)
    wait("the service", lambda: is_paid_by_name(payer, present))
    held("it leads nowhere until it is published again")
