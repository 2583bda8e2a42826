"""Revoking a retired key ends its thief's revocations of hosts, and nothing that the operator has said.

The operator has moved a service since the last export, and has revoked one of those hosts too.
Control: the key is revoked while it is in use.
"""

import shutil
import time

from harness.clearing import house_bank_and_shop
from harness.commands import pki, tell, tessa
from harness.domains import SPREAD
from harness.setting import CONTROL
from harness.timing import comes_true
from harness.verdict import judge, need


def test_revoking_a_retired_key_ends_only_a_thiefs_word() -> None:
    house, bank, shop, _ = house_bank_and_shop()
    honest, stolen, till = bank.host("honest"), bank.host("stolen"), shop.host("till").recv()
    honest.must_pay(till)

    def shown(name: str = "payments@BANKDEFF", net: str = "shop") -> str:
        return tessa(f"name show {name} --net {net}", check=False).stdout

    tessa(f"name give BANKDEFF {bank.isd_as} --net house")
    need(comes_true(30, lambda: bank.isd_as in shown("BANKDEFF", "bank")), "the bank has not heard of its BIC")
    tessa(f"name publish payments@BANKDEFF {bank.isd_as},10.0.0.7:31000/0 --net bank")
    shutil.copytree("bank-1", "loot", ignore=shutil.ignore_patterns("data"))
    key = pki("digests --net loot").stdout.split()[0]
    bank.reload("--next")
    tessa(f"name publish payments@BANKDEFF {bank.isd_as},10.0.0.8:31000/0 --net bank")
    for host in honest, stolen:
        tell(f"host revoke {host.name}.pub --force --net loot")
    honest.must_not_pay(till)
    # Certificates are dated in whole seconds.
    time.sleep(1.5)
    tell(f"revoke {bank.isd_as} {key} --net house" if CONTROL else f"retire {bank.isd_as} --net house")
    house.reload()

    def has_moved() -> bool:
        pki("export replica --net bank --out spare")
        return key not in pki("digests --net spare").stdout

    need(comes_true(30, has_moved), "it has not moved")
    time.sleep(SPREAD)
    tell("host revoke stolen.pub --net bank")
    time.sleep(SPREAD)
    # The shop must have the operator's revocation by now, although the thief's had its id.
    bank.stop(1)
    tell(f"revoke {bank.isd_as} {key} --net house")
    need(comes_true(30, lambda: key in shop.status()["revoked_keys"]), "the shop has not heard of it")
    need(stolen.digest in shop.status()["revoked_keys"], "the operator's revocation has ended")
    need(comes_true(30, lambda: "10.0.0.8" in shown()), f"the operator's service has ended: {shown()}")
    bank.start(1)
    judge(not honest.pays(till, 45), "the thief's revocation stays", "the honest host pays again")
