"""A key in quotes, as the IETF's draft of Idempotency-Key writes it, is not booked and then called not_sent.

The client names the key without its quotes in the DELETE. Control: the header has none either.
"""

from harness.applications import Application
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL
from harness.verdict import judge


def test_key_in_quotes_is_refused() -> None:
    start_network()
    books = Application()
    alice, bob = Gateway("alice"), Gateway("bob", books)
    posted = alice.post(bob, "payment" if CONTROL else '"payment"', timeout=20)
    seen = posted.status, len(books.deliveries), alice.void("payment"), alice.void('"payment"')
    right = (200, 1, "acknowledged", None) if CONTROL else (400, 0, "not_sent", None)
    judge(seen != right, f"the POST's status, the bookings, and a DELETE without quotes and with them: {seen}")
