"""GW-33: a client writes 2,500 payments to one connection, and only then reads the replies.

The unread replies fill its window, so the gateway's last bytes stay unacknowledged. Half a second later a request is in
doubt, and waits for an acknowledgement until its timeout. It and those behind it are refused, many because their client
"has closed the connection". Control: each has a `deadline`, and so is never in doubt.
"""

import json
import time
from collections import Counter

from harness import CONTROL, Application, Gateway, main

PAYMENTS, TIMEOUT_S = 2500, 20


def check():
    alice, bob = Gateway("alice"), Gateway("bob", Application())
    alice.pay(bob, "earlier")
    query = f"&deadline={time.strftime('%FT%TZ', time.gmtime(time.time() + TIMEOUT_S))}" * CONTROL
    requests = b"".join(alice.request(bob, f"payment-{it}", bytes(20_000), TIMEOUT_S) for it in range(PAYMENTS))
    began, connection = time.time(), alice.connect()
    connection.sendall(requests.replace(b" HTTP/1.1", f"{query} HTTP/1.1".encode()))
    replies, outcomes = connection.makefile("rb"), Counter()
    for _ in range(PAYMENTS):
        head = dict(line.lower().partition(b":")[::2] for line in iter(lambda: replies.readline().strip(), b""))
        reply = json.loads(replies.read(int(head[b"content-length"])))
        outcomes[reply["reason"] or reply["outcome"]] += 1
    return outcomes["acknowledged"] < PAYMENTS, f"after {time.time() - began:.1f} s: {dict(outcomes)}"


main(check)
