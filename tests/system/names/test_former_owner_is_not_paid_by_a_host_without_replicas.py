"""No payment that is made after a BIC's move may reach the former owner, though the payer's replicas are down and its
member was cut off together with one core. Control: the links are not cut.
"""

import pytest

from harness.gateways import start_network
from harness.verdict import judge
from names.moving import check


@pytest.mark.long
def test_former_owner_is_not_paid_by_a_host_without_replicas() -> None:
    alice = start_network()["alice"]
    is_fault, words = check(1, 2, 5, 6, first=lambda: alice.stop(*alice.replicas))
    judge(is_fault, words, words)
