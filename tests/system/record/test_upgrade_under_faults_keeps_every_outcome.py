"""No outcome is false, no key is booked twice and no stored message is lost, while the last release is upgraded.

The load lasts 60 s, or 180 s with --full. SEED, RATE, LOAD_S, AT_ONCE, WITHOUT, ONLY and KEEP are as for the tests beside
this one. Control: the same restarts and no other fault, with this release from the start.
"""

import pytest

from harness.setting import FULL
from record import upgrade


@pytest.mark.long
@pytest.mark.upgrade
def test_upgrade_under_faults_keeps_every_outcome() -> None:
    upgrade.main(180 if FULL else 60)
