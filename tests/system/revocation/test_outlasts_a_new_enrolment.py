"""A revocation by an unenrolled member is everywhere in 5 s, and outlasts a new enrolment (T8).

The bank is banned and unenrolled, and a rollover leaves it without a certificate. Two replicas get new disks. The bank
revokes a host. Later the ban is lifted, and the bank is enrolled again with the same keys. Control: the bank stays
enrolled.
"""

import shutil
import time

from harness.clearing import house_bank_and_shop
from harness.commands import pki, tell
from harness.domains import replace_root
from harness.setting import CONTROL
from harness.timing import Later
from harness.verdict import judge


def test_outlasts_a_new_enrolment() -> None:
    house, bank, shop, trc = house_bank_and_shop()
    till, stolen, honest = shop.host("till").recv(), bank.host("stolen").gateway(), bank.host("honest").gateway()
    stolen.must_pay(till)

    tell(f"ban {bank.isd_as} --net house")
    if not CONTROL:
        tell(f"unenrol {bank.isd_as} --net house")
    house.reload()
    replace_root(house, [house], trc, grace="0s")
    time.sleep(6)
    for member in house, shop:
        member.stop(1)
        shutil.rmtree(f"{member.name}-1/data")
    for member in house, shop:
        member.start(1)
    till.stop()
    till.recv()
    time.sleep(3)
    tell("host revoke stolen.pub --net bank")
    time.sleep(6)
    lacking = [it.name for it in (house, bank, shop) if not it.status()["revoked_keys"]]
    paid = []

    def keep_paying() -> None:
        while True:
            if stolen.pay(till, 1) == "acknowledged":
                paid.append(time.monotonic())
            time.sleep(0.02)

    for _ in range(4):
        Later(keep_paying)
    tell(f"ban {bank.isd_as} --lift --net house")
    time.sleep(4)
    if not CONTROL:
        pki("approve bank.csr --net house --out bank.pem")
    house.reload()
    honest.must_pay(till)
    time.sleep(5)
    judge(
        paid or lacking,
        f"{lacking} lacked the revocation after 6 s, and {len(paid)} payments of the revoked host were acknowledged",
        "the revoked host was refused, and an honest one paid",
    )
