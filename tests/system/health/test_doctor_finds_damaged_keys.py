"""`doctor` finds damaged and missing keys, also those of the CA, the root and the voters.

Each key file is cut short, or deleted, in a copy of its folder. Control: the copies are left whole.
"""

import os
import shutil
from pathlib import Path

import pytest

from harness.commands import tessa
from harness.machines import start_house_and_bank
from harness.setting import CONTROL, WORK
from harness.timing import wait
from harness.verdict import judge_faults, need, say


@pytest.mark.large_buffers
def test_doctor_finds_damaged_keys() -> None:
    house, bank = start_house_and_bank()
    bank.host().first_payment(house.host())
    wait("doctor to find nothing", lambda: house.doctor()[0] == 0)
    missed, tried = [], 0
    for label, folder in (("member's folder", house.dir), ("CA replica's folder", house.replicas[0].dir)):
        names = [str(it.relative_to(folder)) for it in sorted(folder.rglob("*.key"))]
        cases = [(name, "cut short") for name in names] + [("crypto/ca/cp-ca.key", "deleted")]
        for name, damage in cases + [("crypto/ca/register.json", "cut short")]:
            copy = WORK / f"copy-{(tried := tried + 1)}"
            shutil.copytree(folder, copy, ignore=shutil.ignore_patterns("data"))
            if not CONTROL:
                os.truncate(copy / name, 10) if damage == "cut short" else (copy / name).unlink()
            code, said = house.doctor(copy)
            need(not CONTROL or code == 0, said)
            if code == 0 and not CONTROL:
                start = tessa("control", "no-such-replica", "--net", copy, check=False).stdout
                say(f"missed in the {label}: {name} {damage}; a replica refuses to start over it: {name in start}")
                missed.append(f"{Path(name).name} {damage}")
    judge_faults(
        missed and f"doctor exits 0 on {len(missed)} of {tried} damaged folders: {', '.join(sorted(set(missed)))}",
        f"doctor judged all {tried} folders rightly",
    )
