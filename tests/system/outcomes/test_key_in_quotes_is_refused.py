"""A key in quotes, as the IETF's draft of Idempotency-Key writes it, is not booked and then called not_sent.

The client names the key without its quotes in the DELETE. Control: the header has none either.
"""

import shutil

from harness.applications import Application
from harness.gateways import Gateway, start_network
from harness.setting import BIN, CONTROL, WORK
from harness.verdict import judge


def test_key_in_quotes_is_refused() -> None:
    start_network()
    books = Application()
    alice, bob = Gateway("alice"), Gateway("bob", books)
    posted = alice.post(bob, "payment" if CONTROL else '"payment"', timeout=20)
    seen = posted.status, len(books.deliveries), alice.void("payment"), alice.void('"payment"')
    right = (200, 1, "acknowledged", None) if CONTROL else (400, 0, "not_sent", None)
    judge(seen != right, f"the POST's status, the bookings, and a DELETE without quotes and with them: {seen}")


def test_key_that_an_earlier_build_took_in_quotes_is_not_called_not_sent() -> None:
    """The build 4f7809c1 wrote the log, and paid the key with its quotes."""
    start_network()
    shutil.copytree(BIN / "checkout/crates/gateway/src/log/tests/4f7809c1/quoted", WORK / "log")
    alice = Gateway("alice", state=WORK / "log", start=False)
    alice.command.append("--new-id")
    alice.start()
    bare = alice.ask("DELETE", "/v1/messages/paid?wait=1")
    seen = bare.status, "in quotes" in str(bare.body), alice.void('"paid"')
    judge(seen != (400, True, "acknowledged"), f"a DELETE without quotes got {bare.body}, and one with them {seen[2]}")
