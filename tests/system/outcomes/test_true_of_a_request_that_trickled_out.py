"""A request that trickles out of a paused gateway may be late, but its sender is never told that it was not sent.

The gateway may reset the connection before it reads the answer, and then leaves the key to the operator. Control: no
pause.
"""

from deadlines.trickle import trickle
from harness.gateways import start_network
from harness.verdict import judge


def test_true_of_a_request_that_trickled_out() -> None:
    start_network()
    application, alice, bob = trickle()
    told = [alice.void("late", wait=0)]
    bob.signal("CONT")
    told.append(alice.outcome("late", 7))
    is_whole = application.has("late")
    true = {"unknown", "acknowledged" if is_whole else "not_sent"}
    judge(not true >= set(told), f"the sender was told {told}; the application has all of it: {is_whole}")
