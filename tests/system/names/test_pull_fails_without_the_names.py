"""A service is published from a second copy of the bank's folder. While the bank's only link is down, `pull` runs in the first.

It exits with 0 and says nothing of names, but `names/` is as it was. Control: the link is up.
"""

import shutil
import time
from pathlib import Path

from harness.clearing import house_bank_and_shop
from harness.commands import tell
from harness.domains import cut
from harness.setting import CONTROL
from harness.timing import within
from harness.verdict import judge, need
from names.operating import give, name


def test_pull_fails_without_the_names() -> None:
    house, bank, _, _ = house_bank_and_shop()
    need(within(30, lambda: bank.reaches(house)), "no paths")
    give("BANKDEFF", bank, house)
    name(f"publish payments@BANKDEFF {bank.isd_as},{bank.ip(21)}:31000/0 --net bank")
    shutil.copytree("bank", "second")
    name(f"publish payments@BANKDEFF {bank.isd_as},{bank.ip(22)}:31000/0 --net second")
    if not CONTROL:
        cut(1)
    time.sleep(4)
    done = tell("pull --net bank", check=False)
    first, second = (Path(f"{it}/names/own-services.pem").read_text() for it in ("bank", "second"))
    judge(
        done.returncode == 0 and first != second,
        "`pull` exited 0, and names/ still has the replaced list",
        "names/ is up to date, or `pull` failed",
    )
