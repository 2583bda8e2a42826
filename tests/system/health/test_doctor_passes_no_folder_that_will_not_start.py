"""`doctor` names a machine's folder from which its process would refuse to start, and a TRC that was never published.

A replica's `certs/acts.txt` is cut short, another has an empty file in `names/`, and the router's folder has missed a
change of keys. Control: all are whole, the TRC is published, and `doctor` must find nothing.
"""

import shutil

from harness.clearing import house_and_bank
from harness.commands import pki, tell, tessa
from harness.joining import ceremony
from harness.setting import CONTROL, WORK
from harness.timing import comes_true
from harness.verdict import judge_faults, need


def test_doctor_passes_no_folder_that_will_not_start() -> None:
    house, bank, trc = house_and_bank(replicas=3)
    shutil.copytree("bank-router", "earlier")
    pki("keys --replace forwarding --net bank")
    bank.export()
    bank.stop()
    bank.start()
    need(comes_true(30, lambda: bank.reaches(house)), "no paths")
    tell(f"trc publish {ceremony('S2', [house], '--grace 1h', trc)} --net house", check=False, offline=not CONTROL)
    if not CONTROL:
        shutil.copytree("earlier", "bank-router", dirs_exist_ok=True)
        acts = WORK / "bank-1/certs/acts.txt"
        acts.write_text(acts.read_text()[:-20])
        (WORK / "bank-2/names").mkdir(exist_ok=True)
        (WORK / "bank-2/names/BANKDEFF.pem").touch()

    def is_judged_right(folder: str) -> bool:
        return comes_true(10, lambda: ("bad file" in tessa(f"doctor --net {folder}", check=False).stdout) != CONTROL)

    wrong = [it for it in ("bank-router", "bank-1", "bank-2", "house") if not is_judged_right(it)]
    judge_faults([f"doctor is wrong about {it}" for it in wrong], "doctor is right about each folder")
