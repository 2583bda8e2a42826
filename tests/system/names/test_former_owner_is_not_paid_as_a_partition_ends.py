"""A BIC's former owner is not paid as a partition ends.

A BIC moves while the payer's member and one of its cores are cut off from all others. The links then return. No payment
that is made after the move may reach the former owner. Control: the links are not cut.
"""

import pytest

from harness.gateways import start_network
from harness.verdict import judge
from names.moving import check


@pytest.mark.long
def test_former_owner_is_not_paid_as_a_partition_ends() -> None:
    start_network()
    judge(*check(1, 2, 5, 6))
