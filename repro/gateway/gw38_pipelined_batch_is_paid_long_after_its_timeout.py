"""A client on the gateway's machine writes 600 payments at once, and reads each reply as it comes. There is no fault.

The gateway takes one at a time and keeps its window closed. A request is dated by when that window lets it in
(http/arrival.rs), so each is fresh, and is paid long after its timeout and the 2 s that make asking safe.
Control: each also has a `deadline`.
"""

import json
import time
from collections import Counter
from datetime import UTC, datetime
from http.client import parse_headers

from harness import CONTROL, Application, Gateway, Later, main, need

BATCH, BODY, TIMEOUT, LATENESS = 600, b"x" * 2400, 5, 2


def book(delivery):
    time.sleep(0.03)
    return 204


def check():
    application = Application(book)
    alice, bob = Gateway("alice"), Gateway("bob", application)
    alice.pay(bob, "earlier")
    application.deliveries.clear()
    batch = b"".join(alice.request(bob, f"payment-{n}", BODY, TIMEOUT) for n in range(BATCH))
    if CONTROL:
        deadline = datetime.fromtimestamp(time.time() + TIMEOUT, UTC).strftime("%FT%T.%fZ")
        batch = batch.replace(b" HTTP/1.1", f"&deadline={deadline} HTTP/1.1".encode())
    connection = alice.connect()

    def write():
        connection.sendall(batch)
        return time.time()

    writing, replies, outcomes = Later(write), connection.makefile("rb"), Counter()
    while outcomes.total() < BATCH and replies.readline():
        outcomes[json.loads(replies.read(int(parse_headers(replies)["Content-Length"])))["outcome"]] += 1
    need(outcomes["acknowledged"] > 10, f"too few were paid: {dict(outcomes)}")
    ages = [it.at - writing.result() for it in application.deliveries]
    late = sum(age > TIMEOUT + LATENESS for age in ages)
    return (
        late > 0,
        f"{dict(outcomes)}; with a timeout of {TIMEOUT} s, {late} were delivered after asking was safe, "
        f"the last {max(ages):.1f} s after the whole batch was written",
    )


main(check)
