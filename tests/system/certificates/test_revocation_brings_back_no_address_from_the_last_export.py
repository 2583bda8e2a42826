"""A service that has moved since the last export does not go back when a retired key is revoked, nor after a restart.

No next key has endorsed the move, so it looks like a thief's. Control: this release makes it, in the member's own folder.
"""

import time
from collections.abc import Callable

import pytest

from harness.clearing import house_and_bank
from harness.commands import pki, tell, tessa
from harness.domains import SPREAD, Member
from harness.setting import CONTROL, LAST_RELEASE, TESSA
from harness.timing import comes_true, wait
from harness.verdict import fault, held, need
from restores.runbooks import NAME, give_bic, is_paid_by_name, keys_in, publish


def move_here(_: Member, command: str, program: str = TESSA) -> None:
    wait("a majority", lambda: not tessa(f"{command} --net bank", check=False, program=program).returncode)


def move_elsewhere(_: Member, command: str) -> None:
    pki("export replica --net bank --out elsewhere")
    tessa(f"{command} --net elsewhere")


def move_on_the_last_release(bank: Member, command: str) -> None:
    restart(bank, LAST_RELEASE)
    move_here(bank, command, LAST_RELEASE)
    restart(bank)


def restart(bank: Member, program: str = TESSA) -> None:
    bank.stop(*bank.replicas)
    bank.start(*bank.replicas, program=program)


def move_and_revoke(move: Callable[[Member, str], None], is_endorsed: bool) -> None:
    house, bank, _ = house_and_bank(replicas=3)
    former, present, payer = bank.host("former").recv(), bank.host("present").recv(), house.host("payer")
    payer.must_pay(former)
    give_bic(bank)
    tessa(f"name publish cards@BANKDEFF {former.address} --net bank")
    publish(former)
    [key] = keys_in("bank-1")
    bank.reload("--next")
    (move_here if CONTROL else move)(bank, f"name publish {NAME} {present.address}")
    wait("the move", lambda: is_paid_by_name(payer, present))

    # Certificates are dated in whole seconds.
    time.sleep(1.5)
    tell(f"retire {bank.isd_as} --net house")
    house.reload()
    wait("the next key", lambda: pki("export replica --net bank --out spare") and key not in keys_in("spare"))
    tell(f"revoke {bank.isd_as} {key} --net house")
    is_back = comes_true(SPREAD, lambda: is_paid_by_name(payer, former))
    restart(bank)
    payer.must_pay(former)
    if is_back or comes_true(3, lambda: is_paid_by_name(payer, former)):
        fault("the former address is paid")

    wait("the other service", lambda: former.ip in tessa("name show cards@BANKDEFF --net house", check=False).stdout)
    need(CONTROL or is_endorsed or "name publish" in bank.page("/health"), "no alarm asks for the service")
    move_here(bank, f"name publish {NAME} {present.address}")
    wait("the service", lambda: is_paid_by_name(payer, present))
    wait("the alarm's end", lambda: all("name publish" not in bank.page("/health", n) for n in bank.replicas))
    held("the former address is not paid")


def test_move_from_a_replicas_folder_is_not_undone() -> None:
    move_and_revoke(move_elsewhere, is_endorsed=False)


@pytest.mark.upgrade
def test_move_by_the_last_release_is_not_undone() -> None:
    move_and_revoke(move_on_the_last_release, is_endorsed=True)
