"""A request does not become whole after Tessa-Deadline.

An application reads a message of 1 MB slowly, and the receiving gateway is paused once its kernel has all of it.
Control: no pause, so the gateway resets the connection in time.
"""

from deadlines.trickle import trickle
from harness.gateways import start_network
from harness.verdict import fault, held


def test_request_does_not_trickle_out_of_a_paused_gateway() -> None:
    start_network()
    delivery = trickle()[0].got("late")
    if delivery.whole_at and delivery.whole_at > delivery.deadline:
        fault(f"the request became whole {delivery.whole_at - delivery.deadline:.1f} s after Tessa-Deadline")
    held(f"the application got only {len(delivery.body)} bytes")
