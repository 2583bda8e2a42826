"""A payer is not told that the application refused with 422, if it answered 500 and the operator rejected the key.

Control: the application does answer 422.
"""

from harness.applications import Application
from harness.commands import tessa
from harness.gateways import MEMBERS, Gateway, start_network
from harness.setting import CONTROL
from harness.timing import wait
from harness.verdict import judge, need


def test_operators_rejection_names_the_operator() -> None:
    start_network()
    status = 422 if CONTROL else 500
    alice, bob = Gateway("alice"), Gateway("bob", Application(lambda it: status if it.key == "bad" else 204))
    alice.warm(bob)
    alice.post(bob, "bad", timeout=2)
    if not CONTROL:
        settle = f"gateway settle --at 127.0.0.1:{bob.port} --from {MEMBERS['alice']} bad rejected"
        wait("the operator's word", lambda: tessa(settle, check=False).returncode == 0, 15, 0.5)
    reply = alice.ask("GET", "/v1/messages/bad?wait=30")
    need(reply.outcome == "rejected", f"the payer learns {reply}")
    is_false = status != 422 and "the application refused" in reply.body["reason"]
    judge(is_false, f"the application answered {status}, and the payer learns {reply}")
