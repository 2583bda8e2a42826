"""The receiving gateway is suspended for 10 s, with a payment of 1 s in its socket. It must not deliver it.

The suspend is simulated: the process is stopped, and CLOCK_MONOTONIC alone leaves that time out.
Control: a plain stop.
"""

from deadlines.suspend import pay_during_suspend
from harness.gateways import start_network
from harness.verdict import judge


def test_suspended_receiver_delivers_nothing_late() -> None:
    start_network()
    judge(*pay_during_suspend("clock == CLOCK_MONOTONIC"))
