"""An application reads a message of 1 MB slowly, and the receiving gateway is paused once its kernel has all of it.

The request must not become whole after Tessa-Deadline. But the kernel goes on sending, and starts its user timeout again
at each sign of progress. Control: no pause, so the gateway resets the connection in time.
"""

from harness import main
from trickle import trickle


def check():
    delivery = trickle()[0].got("late")
    if delivery.whole_at and delivery.whole_at > delivery.deadline:
        return True, f"the request became whole {delivery.whole_at - delivery.deadline:.1f} s after Tessa-Deadline"
    return False, f"the application got only {len(delivery.body)} bytes"


main(check)
