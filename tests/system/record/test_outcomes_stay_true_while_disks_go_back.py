"""No outcome is false and no key is booked twice, with two payers, restores, and disks that go back to snapshots.
No witness is in reach.

The load lasts 12 s, or 120 s with --full. At its end every key is repeated, both payers' disks go back once more, and every
key gets a DELETE. SEED, RATE, LOAD_S, AT_ONCE, WITHOUT, ONLY and KEEP are as for the test beside this one. Control: no faults.
"""

import pytest

from gateway_log.machine import keep_from_witnesses
from harness.setting import FULL
from record import snapshots


@pytest.mark.long
def test_outcomes_stay_true_while_disks_go_back() -> None:
    keep_from_witnesses()
    snapshots.main(120 if FULL else 12)
