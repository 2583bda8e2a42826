"""A URL that is down holds up no other.

A receiver has two URLs with one ledger, and that for statements is down. The payer's gateway restarts, so a payment's
POST is lost, and its client voids it. The payments' URL works, so that must settle (TA-5). Control: both URLs work.
"""

from urllib.parse import quote

from harness.bank import Bank
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL, PORTS
from harness.verdict import judge


def test_service_that_is_down_holds_up_no_void() -> None:
    start_network()
    bank = Bank(ledger=True)
    alice, bob = Gateway("alice"), Gateway("bob", bank.port, ledger=True, start=False)
    statements = bank.port if CONTROL else next(PORTS)
    bob.command += ["--deliver-to", f"statements@*=http://127.0.0.1:{statements}/statements", "--one-ledger"]
    bob.start()
    alice.warm(bob)
    log = alice.log_header()
    alice.kill()
    alice.start()
    alice.warm(bob)
    reply = alice.ask("DELETE", f"/v1/messages/payment?wait=30&to={quote(bob.address, safe='')}", log)
    judge(reply.outcome != "not_sent", f"the DELETE got {reply}")
