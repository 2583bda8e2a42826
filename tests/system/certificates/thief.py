"""A thief who has a CA's keys."""

import shutil
import time
from pathlib import Path

from harness.clearing import house_bank_and_shop
from harness.commands import pki, tell
from harness.domains import Member
from harness.process import Process, daemon
from harness.setting import CONTROL
from harness.timing import comes_true
from harness.verdict import judge, need


def certify_next_key(house: Member, bank: Member, shop: Member) -> None:
    """Has the bank's next key certified, by a copy of the house that runs for a moment in its place."""
    # Certificates are dated in whole seconds, and the thief's must be the later.
    time.sleep(1)
    shutil.copytree("house", "loot")
    pki(f"retire {bank.isd_as} --net loot")
    pki("export ca --net loot --out thief")
    house.stop(1)
    thief = Process()
    thief.launch(*daemon("control-1", "thief"), stderr=Path("thief.log"))
    need(comes_true(15, lambda: "lacks" in bank.page("/health")), "the thief has certified nothing")
    thief.stop("KILL")
    house.start(1)
    need(comes_true(15, lambda: house.reaches(shop)), "the house is not back")


def answer_a_stolen_ca_key(restarts: bool, loses_disk: bool = False) -> None:
    """Follows the runbook, and judges whether the bank pays again. The CA is then reloaded, or `restarts`."""
    house, bank, shop, _ = house_bank_and_shop()
    payer, till = bank.host("payer"), shop.host("till").recv()
    payer.must_pay(till)
    if not CONTROL:
        certify_next_key(house, bank, shop)

    stolen = [line.split()[0] for line in pki("digests --net house-1").stdout.splitlines()]
    pki("keys --replace ca --net house")
    house.export("--next")
    house.stop(1)
    house.start(1)
    need(comes_true(15, lambda: house.reaches(shop)), "the house is not back")
    for digest in stolen:
        tell(f"revoke {house.isd_as} {digest} --net house")
    house.reload()
    if restarts:
        house.stop(1)
        if loses_disk:
            shutil.rmtree("house-1/data")
        house.start(1)
    time.sleep(4)
    took = comes_true(20, lambda: bank.reaches(shop) and payer.pays(till))
    judge(
        not took,
        f"the bank cannot pay: {bank.page('/health').strip()}",
        f"the bank paid {4 + (took or 0):.0f} s after the revocation",
    )
