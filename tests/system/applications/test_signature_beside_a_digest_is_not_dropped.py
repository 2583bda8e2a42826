"""Repeats of stored messages add, drop or replace X-Jws-Signature, while Content-Digest stays.

A repeat that is accepted must have its signature delivered, and one that lacks it must not take it from the try.
Control: the first two have no digest, and the third has no timeout.
"""

import http.client
import time
from contextlib import closing

from harness.applications import Application
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL
from harness.verdict import judge_faults, need

DIGEST = {} if CONTROL else {"Content-Digest": "sha-256=:e30=:"}


def test_signature_beside_a_digest_is_not_dropped() -> None:
    start_network()
    books, now = Application(), time.time()
    alice, bob = Gateway("alice"), Gateway("bob", books, start=False)

    def store(key, signature, hours, **terms):
        headers = alice.log_header() | DIGEST | ({"X-Jws-Signature": signature} if signature else {})
        with closing(http.client.HTTPConnection("127.0.0.1", alice.port)) as connection:
            target = alice.target(bob, deadline=now + 3600 * hours, wait="0", **terms)
            connection.request("POST", target, b"pay 100", headers | {"Idempotency-Key": key})
            return connection.getresponse().status

    need(
        {store("dropped", "a..a", 1), store("added", None, 1), store("renewed", "a..a", 1)} == {202}, "none was stored"
    )
    dropped, added = store("dropped", None, 2), store("added", "b..b", 1)
    renewed = store("renewed", "b..b", 2, **{} if CONTROL else {"timeout": 30})
    # A round that is under way still has the first headers.
    alice.stop()
    alice.start()
    bob.start()
    need(all(alice.outcome(it, 30) == "acknowledged" for it in ("dropped", "added", "renewed")), "they did not arrive")
    came = {it.key: it.headers.get("x-jws-signature") for it in books.deliveries}
    faults = [
        not came["dropped"] and f"a signed try came with no signature, after an unsigned repeat got {dropped}",
        added == 202 and not came["added"] and "a signed repeat got 202, and its message came with no signature",
        renewed == 202 and came["renewed"] != "b..b" and "a prolonged try came with its former signature",
    ]
    judge_faults(faults, f"the repeats got {dropped}, {added} and {renewed}; the signatures are {came}")
