"""A payment is not delivered late after a stop that every clock leaves out, as a hypervisor can hide one.

The receiving gateway is stopped for 10 s, with a payment of 1 s in its socket. Control: a plain stop.
"""

import pytest

from deadlines.suspend import pay_during_suspend
from harness.gateways import start_network
from harness.verdict import Fault, judge


@pytest.mark.xfail(raises=Fault, reason="AS-3: the promises assume that a clock counts every stop")
def test_stop_that_no_clock_counts_delivers_nothing_late() -> None:
    start_network()
    judge(*pay_during_suspend("1"))
