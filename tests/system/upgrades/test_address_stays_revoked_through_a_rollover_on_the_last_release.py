"""An address that was revoked from a replica's folder stays so, although that replica changes keys while on the last release.

The replica is then upgraded, and the retired key ended. Control: it runs this release all along.
"""

import time
from pathlib import Path

import pytest

from harness.commands import pki, tell
from harness.domains import SPREAD
from harness.process import Process, daemon
from harness.setting import CONTROL, LAST_RELEASE, TESSA
from harness.timing import wait
from harness.verdict import judge
from restores.runbooks import copy, keys_in, restart
from revocation.by_address import unrecorded_teller


@pytest.mark.long
@pytest.mark.upgrade
def test_address_stays_revoked_through_a_rollover_on_the_last_release() -> None:
    house, bank, teller, till = unrecorded_teller()
    honest, [key] = bank.host("honest"), keys_in("bank-1")
    copy("teller", "loot")
    bank.stop(1)
    bank.running[1] = Process()
    bank.running[1].launch(
        *daemon("control-1", "bank-1", TESSA if CONTROL else LAST_RELEASE), stderr=Path("bank-1.log")
    )
    honest.must_pay(till)
    tell(f"host revoke --ip {teller.ip} --force --net bank-1", check=False)
    bank.signal("HUP")
    teller.must_not_pay(till)

    bank.reload("--next")
    tell(f"retire {bank.isd_as} --net house")
    house.reload()

    def has_moved() -> bool:
        pki("pull --net bank", check=False)
        bank.reload()
        return key not in keys_in("bank-1")

    wait("the next key's certificate", has_moved)
    time.sleep(SPREAD)
    restart(bank, house)
    tell(f"revoke {bank.isd_as} {key} --net house")
    time.sleep(SPREAD)
    honest.must_pay(till)
    copy("loot", "teller")
    judge(teller.pays(till, 8), "the revoked host pays again", "it stays revoked")
