"""No payment that is made after a BIC's move may reach the former owner, though the payer's member was cut off together
with a core whose replicas are down. Control: the links are not cut.
"""

import pytest

from harness.gateways import start_network
from harness.verdict import judge
from names.moving import check


@pytest.mark.long
def test_former_owner_is_not_paid_from_behind_dead_replicas() -> None:
    core = start_network()["core2"]
    is_fault, words = check(1, 2, 5, 6, first=lambda: core.stop(*core.replicas))
    judge(is_fault, words, words)
