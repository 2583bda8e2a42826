"""A receiver whose log was moved still tells a payer the verdict that the log has.

The application answers a payment with 500, so the key waits for the operator. The gateway is stopped, its log is moved
to another folder and started with --new-id, and the operator settles the key there. The payer must learn that.
Control: the log stays where it is.
"""

from harness.applications import Application
from harness.commands import shell, tessa
from harness.gateways import MEMBERS, Gateway, start_network
from harness.setting import CONTROL, WORK
from harness.verdict import judge, need


def test_moved_log_tells_its_verdicts() -> None:
    start_network()
    books = Application(lambda it: 500 if it.key == "payment" else 204)
    alice, bob = Gateway("alice"), Gateway("bob", books, state=WORK / "log")
    alice.warm(bob)
    need(alice.post(bob, "payment", timeout=3).outcome == "unknown", "the payment is not in doubt")
    bob.stop()
    if not CONTROL:
        shell("mv log old && cp -r old log")
        bob.command.append("--new-id")
    bob.start()
    tessa(f"gateway settle --at 127.0.0.1:{bob.port} --from {MEMBERS['alice']} payment acknowledged")
    reply = alice.ask("GET", "/v1/messages/payment?wait=20")
    judge(reply.outcome != "acknowledged", f"settle exits with 0, and the payer says {reply}")
