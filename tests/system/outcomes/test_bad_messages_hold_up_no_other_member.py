"""The application answers 500 to all of one member's messages, and is otherwise well. There is no ledger.

That member must not go on losing an outcome with each, and another member's payments must pass. Control: none fails.
"""

from harness.applications import Application
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL
from harness.timing import tally
from harness.verdict import judge


def test_bad_messages_hold_up_no_other_member() -> None:
    start_network()
    books = Application(lambda it: 500 if it.key and it.key.startswith("bad") and not CONTROL else 204)
    alice, carol, bob = Gateway("alice"), Gateway("carol"), Gateway("bob", books)
    alice.warm(bob)
    carol.warm(bob)
    bad = [alice.post(bob, f"bad-{it}", timeout=0.5).outcome for it in range(10)]
    good = carol.post(bob, "good", timeout=3).outcome
    judge(bad.count("unknown") > 7 or good != "acknowledged", f"{tally(bad)}, and the other member's is {good}")
