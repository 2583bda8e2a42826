"""A payment with a `timeout` and a `deadline` an hour ahead is `not_sent`. Its payer stores it, with a later one.

The ledger puts it off for 3 s, and then takes it.
"""

import time

from harness.applications import Application
from harness.gateways import Gateway, read_reply, start_network
from harness.setting import CONTROL
from harness.verdict import judge, need


class Ledger(Application):
    """It knows one key."""

    is_busy, is_booked, voided = True, False, ""

    def serve(self, connection, stream, delivery):
        body, deadline = stream.read(int(delivery.headers.get("content-length", 0))), delivery.headers["tessa-deadline"]
        if body and self.is_busy:
            return self.reply(connection, 429)
        if body:
            self.is_booked |= self.voided < deadline
        else:
            self.voided = max(self.voided, deadline)
        outcome = "acknowledged" if self.is_booked else "not_sent"
        return connection.sendall(f"HTTP/1.1 200 X\r\nTessa-Outcome: {outcome}\r\nContent-Length: 0\r\n\r\n".encode())


def store_and_judge(later, at_another_gateway=False):
    start_network()
    ledger = Ledger()
    alice, bob, deadline = Gateway("alice"), Gateway("bob", ledger, ledger=True), int(time.time()) + 3600
    alice.post(bob, "k", timeout=2, deadline=deadline)
    need(alice.outcome("k", 30) == "not_sent", "the first try did not end")
    alice = Gateway("alice") if at_another_gateway else alice
    request = alice.request(bob, "k", deadline=deadline + later)
    with alice.connect() as connection:
        connection.sendall(request.replace(b"?", b"?wait=0&", 1))
        reply = read_reply(connection, time.monotonic())
    time.sleep(3)
    ledger.is_busy = False
    last = alice.ask("GET", "/v1/messages/k?wait=60")
    judge(last.outcome != "acknowledged", f"after {reply.status} with stored={reply.body.get('stored')}: {last}")


def test_stored_try_just_past_the_last_outlasts_a_void_round() -> None:
    """Its deadline is 1 ms later. Control: a minute."""
    store_and_judge(60 if CONTROL else 0.0015)


def test_stored_try_at_another_gateway_passes_an_earlier_void() -> None:
    """Its deadline is an hour later. Control: it is stored at the same gateway."""
    store_and_judge(3600, at_another_gateway=not CONTROL)
