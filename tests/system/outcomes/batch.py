"""A client that has written a batch of payments on one connection, and gives up on those that are slow."""

import json
from collections import Counter
from http.client import parse_headers

from harness.timing import Later
from harness.verdict import need


def replies_on(connection, count):
    """Reads their outcomes in the background."""

    def read():
        replies, outcomes = connection.makefile("rb"), []
        while len(outcomes) < count and replies.readline():
            outcomes.append(json.loads(replies.read(int(parse_headers(replies)["Content-Length"]))).get("outcome"))
        need(len(outcomes) == count, f"only {len(outcomes)} replies came")
        return outcomes

    return Later(read)


def void_all(alice, application, keys, replies):
    """A check. Each void, and the reply to each POST, must agree with the application."""
    voids = {key: alice.void(key) for key in reversed(keys)}
    outcomes = dict(zip(keys, replies.result()[-len(keys) :], strict=True))
    need("not_sent" in voids.values(), "the batch had ended before its voids")
    paid = {it.key for it in application.deliveries}
    wrong = [key for key in keys if {voids[key], outcomes[key]} != {"acknowledged" if key in paid else "not_sent"}]
    return bool(wrong), f"{len(wrong)} of {len(keys)} outcomes are false; the voids got {dict(Counter(voids.values()))}"
