"""All that payers are told agrees with the books, the audit records and the wire, while random faults are played.

SEED (1) draws the load of RATE (60) keys a second, and the faults, AT_ONCE (4) for LOAD_S (70). WITHOUT and ONLY pick
among the names in `load.Faults`, and: `odd` replies, a `proxy`, its `retry` after a commit, a payer's `operator`, and the
last step, in which gateways `forget`. The folder KEEP gets the record and the logs. Control: none of those.
"""

import pytest

from record import load


@pytest.mark.full_only
def test_payers_are_told_the_truth_under_random_faults() -> None:
    load.main()
