"""An application with no ledger leaves one message out of its reply, and answers OPTIONS with 200 like its batches.

That message is unknown, and the application is not taken to be down. Control: it leaves none out.
"""

from harness.applications import BatchApplication
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL
from harness.verdict import judge


def test_missing_response_holds_up_no_other_message() -> None:
    start_network()
    books = BatchApplication(lambda it: 0 if it.key == "left-out" and not CONTROL else 200)
    alice, bob = Gateway("alice"), Gateway("bob", books, batches=True)
    alice.warm(bob)
    outcome, health = alice.post(bob, "left-out", timeout=2).outcome, bob.health()[1]
    is_right = outcome == ("acknowledged" if CONTROL else "unknown") and "down" not in health
    judge(not is_right or alice.post(bob, "next").status != 200, f"it is {outcome}, and /health says {health}")
