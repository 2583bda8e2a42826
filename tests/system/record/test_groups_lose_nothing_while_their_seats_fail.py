"""No outcome is false, no key is booked twice and no stored message is lost, while the seats of three groups fail.

Each kind of fault is played once, or for 240 s with --full. SEED, RATE, LOAD_S, WITHOUT, ONLY and KEEP are as for the tests
beside this one, with the names in `groups.KINDS`, `second` for a fault on top of another, and `batches`. FILES stores so many MiB a
second besides, which needs a larger DISK_MIB. ROUNDS repeats it all on the same logs. Control: no faults.
"""

import pytest

from harness.setting import FULL
from record import group_truth, groups, snapshots

pytestmark = [pytest.mark.long, pytest.mark.proxies, pytest.mark.large_buffers]


def test_groups_lose_nothing_while_their_seats_fail() -> None:
    snapshots.main(240 if FULL else 0, groups.play, group_truth.World)


@pytest.mark.full_only
def test_outcomes_stay_true_while_all_seats_go_back() -> None:
    """Such a group loses records, and is judged as a lone gateway whose disk went back."""
    snapshots.main(120, lambda: groups.play(groups.PASSING + ["all_old"] * 4), group_truth.Restored)
