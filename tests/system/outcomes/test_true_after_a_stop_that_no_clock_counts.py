"""A sender learns the truth after a stop of the receiver that every clock leaves out.

The receiving gateway is stopped for 10 s, with a payment of 1 s in its socket. The payment may be late, and its sender
voids it meanwhile. Control: a plain stop.
"""

from deadlines.suspend import pay_during_suspend
from harness.gateways import start_network
from harness.verdict import judge


def test_true_after_a_stop_that_no_clock_counts() -> None:
    start_network()
    judge(*pay_during_suspend("1", may_be_late=True))
