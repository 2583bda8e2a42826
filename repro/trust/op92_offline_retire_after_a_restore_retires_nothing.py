"""The CA's offline folder is restored from before a `retire`. The next `retire` reports success, and leaves the key in use.

Control: the backup is from after the first `retire`.
"""

import json
import shutil
from pathlib import Path

from clearing import house_bank_and_shop
from harness import CONTROL, run, tell, verdict


def main() -> None:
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
    verdict(retire() == first, "it exited 0, and the running CA's register is unchanged", "the register moved on")


run(main)
