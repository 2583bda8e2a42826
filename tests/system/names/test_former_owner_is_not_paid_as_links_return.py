"""A BIC's former owner is not paid as a member's links return.

A BIC moves while all links of the payer's member are cut. They then return. That is done up to three times. No payment
that is made after the move may reach the former owner. Control: the links are not cut.
"""

import pytest

from harness.gateways import start_network
from harness.verdict import judge
from names.moving import check


@pytest.mark.long
def test_former_owner_is_not_paid_as_links_return() -> None:
    start_network()
    judge(*check(2, 3))
