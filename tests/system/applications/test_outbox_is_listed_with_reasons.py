"""Messages are stored for a receiver that is down. GET /v1/messages pages through them, each once and with its reason.

More are stored between the pages. At full size there are 100,000. Control: there are 10.
"""

import http.client
import time
from urllib.parse import quote

from harness.gateways import Gateway, start_network
from harness.setting import CONTROL, FULL
from harness.timing import Later
from harness.verdict import judge_faults, need
from names.stored import store

COUNT = 10 if CONTROL else 100_000 if FULL else 2500
CLIENTS = 50


def test_outbox_is_listed_with_reasons() -> None:
    start_network()
    alice, bob, deadline = Gateway("alice"), Gateway("bob", start=False), time.time() + 3600
    keys = [f"stored &{it}" for it in range(COUNT)]

    def store_all(some):
        connection = http.client.HTTPConnection("127.0.0.1", alice.port)
        target = alice.target(bob, deadline=deadline, wait="0")
        for key in some:
            connection.request("POST", target, b"pay 100", {"Idempotency-Key": key} | alice.log_header())
            need(b'"stored":true' in connection.getresponse().read(), f"{key} was not stored")

    for it in [Later(store_all, keys[at::CLIENTS]) for at in range(CLIENTS)]:
        it.result()
    alice.post(bob, "ended", timeout=0.1)
    listed, after, took = [], "", []
    while after is not None:
        page = alice.ask("GET", f"/v1/messages?after={quote(after)}")
        listed, after = listed + page.body["messages"], page.body["next"]
        took.append(page.took)
        store(alice, bob, f"later-{len(took)}", deadline)
    faults = [
        [it["key"] for it in listed] != sorted(keys) and f"{len(listed)} of {COUNT} are listed, or out of order",
        not all(it["stored"] and it["reason"] and it["outcome"] == "unknown" for it in listed) and "one has no reason",
        alice.ask("GET", "/v1/messages?stored=false").body["messages"] and "one is listed as not stored",
    ]
    words = (
        f"{COUNT} in {len(took)} pages took {sum(took):.2f} s, the slowest {max(took):.3f} s: {listed[-1]['reason']}"
    )
    judge_faults(faults, words)
