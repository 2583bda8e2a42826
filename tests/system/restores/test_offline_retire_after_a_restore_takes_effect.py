"""`retire` takes effect, or is refused, in an offline CA folder that is restored from before an earlier `retire`.

Control: the backup is from after the first `retire`.
"""

import json
import shutil
from pathlib import Path

from harness.clearing import house_bank_and_shop
from harness.commands import tell
from harness.setting import CONTROL
from harness.verdict import judge


def test_offline_retire_after_a_restore_takes_effect() -> None:
    house, bank, _, _ = house_bank_and_shop()

    def retire() -> object:
        done = tell(f"retire {bank.isd_as} --net house", offline=True, check=False)
        if done.returncode != 0:
            # A refusal names the step that brings the folder up to date.
            tell(done.stdout.split("`tessa pki ")[1].split("`")[0], offline=True)
            tell(f"retire {bank.isd_as} --net house", offline=True)
        house.reload(offline=True)
        return json.loads(Path("house-1/crypto/ca/register.json").read_text())

    shutil.copytree("house", "before")
    bank.reload("--next")
    first = retire()
    if not CONTROL:
        shutil.rmtree("house")
        shutil.copytree("before", "house")
    judge(retire() == first, "it exited 0, and the running CA's register is unchanged", "the register moved on")
