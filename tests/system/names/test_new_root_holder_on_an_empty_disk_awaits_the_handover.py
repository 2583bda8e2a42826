"""Of two root holders that are cut apart, the second bans the first, and so waits for it to hand the BICs over.

The first has moved a BIC meanwhile. The replica of the second restarts on an empty disk, and must still not vouch for the
former owner without --take-over. Control: it keeps its disk.
"""

import shutil
import time

import pytest

from harness.commands import pki
from harness.setting import CONTROL
from harness.timing import comes_true
from harness.verdict import judge
from names.test_change_of_root_holders_has_no_former_owner_paid import move, parted


@pytest.mark.long
def test_new_root_holder_on_an_empty_disk_awaits_the_handover() -> None:
    first, second, is_paid = parted(1, cuts=True)
    move(first)
    pki(f"ban {first.ia} --net second")
    second.apply()
    replica = second.replicas[0]
    time.sleep(3)
    replica.stop()
    if not CONTROL:
        shutil.rmtree(replica.dir / "data")
    replica.start()
    judge(comes_true(20, is_paid), "the former owner is paid", "it is not paid")
