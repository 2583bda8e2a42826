"""As the test of disks that go back, but the replicas are in reach. No gateway is told of a rollback, and clients POST
again tries that they were told are `not_sent`.
"""

import pytest

from harness.setting import FULL
from record import snapshots


@pytest.mark.long
def test_outcomes_stay_true_before_witnesses() -> None:
    snapshots.IS_WITNESSED = True
    snapshots.main(120 if FULL else 12)
