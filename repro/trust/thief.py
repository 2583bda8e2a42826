"""A thief who has a CA's keys."""

import shutil
from pathlib import Path

from harness import Member, need, pki, within

from rig.process import Process, daemon


def certify_next_key(house: Member, bank: Member, shop: Member) -> None:
    """Has the bank's next key certified, by a copy of the house that runs for a moment in its place."""
    shutil.copytree("house", "loot")
    pki(f"retire {bank.isd_as} --net loot")
    pki("export ca --net loot --out thief")
    house.stop(1)
    thief = Process()
    thief.launch(*daemon("control-1", "thief"), stderr=Path("thief.log"))
    need(within(15, lambda: "lacks" in bank.page("/health")), "the thief has certified nothing")
    thief.stop("KILL")
    house.start(1)
    need(within(15, lambda: house.reaches(shop)), "the house is not back")
