"""The longest list of services that `name publish` takes can be signed again with each of the member's next keys.

The bank publishes until not one more byte fits. Its key is then revoked, up to eight times, since signatures differ in
length. Control: one service is removed first.
"""

import time
from itertools import count

from harness.clearing import house_and_bank
from harness.commands import pki, tessa
from harness.setting import CONTROL
from harness.timing import comes_true, wait
from harness.verdict import fault, held

KEYS = 8


def test_longest_list_outlasts_new_keys() -> None:
    house, bank, _ = house_and_bank()
    wait("paths", lambda: bank.reaches(house))
    pki(f"keys --next {KEYS} --net bank")
    pki(f"request {bank.isd_as} --net bank --out bank.csr")
    pki("approve bank.csr --replace --net house --out bank.pem")
    house.reload()
    tessa(f"name give BANKDEFF {bank.isd_as} --net house")

    def publish(service: str, instances: int = 1) -> bool:
        addresses = " ".join(f"{bank.isd_as},[fd00::{1 + it}]:31000/0" for it in range(instances))
        return tessa(f"name publish {service}@BANKDEFF {addresses} --ahead --net bank", check=False).returncode == 0

    def remove(service: str) -> None:
        tessa(f"name remove {service}@BANKDEFF --net bank")

    numbers = count()
    for letter in "abc":
        publish(letter)
    for instances in 16, 1:
        while publish(f"s{next(numbers)}", instances):
            pass
    for letter in "abc":
        remove(letter)
        any(publish(letter * length) for length in range(32, 0, -1) for _ in range(8))
    if CONTROL:
        remove("s1")

    def is_replaced(key: str) -> bool:
        pki("pull --net bank", check=False)
        bank.export()
        return key not in pki("digests --net bank-1").stdout

    for number in range(1, KEYS + 1):
        key = pki("digests --net bank-1").stdout.split()[0]
        bank.reload("--next")
        time.sleep(0.5)
        pki(f"revoke {bank.isd_as} {key} --net house")
        wait("the next key", lambda: is_replaced(key))
        if not comes_true(15, lambda: tessa("name show s0@BANKDEFF --net house", check=False).returncode == 0):
            fault(f"after {number} new keys the bank's names lead nowhere, and it says: {bank.page('/health')}")
    held(f"the names outlast {KEYS} new keys")
