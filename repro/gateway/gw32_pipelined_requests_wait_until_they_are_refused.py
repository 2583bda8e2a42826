"""GW-32: a client writes 600 payments to one connection, and reads each reply as it comes.

A request is in doubt while the last reply is unacknowledged, and since GW-31 each doubt costs 10 ms or more. The timeout
runs from arrival (G5), so the later ones are refused, some because their client "has closed the connection".
Control: each has a `deadline`, and so is never in doubt.
"""

import json
import time
from collections import Counter

from harness import CONTROL, Application, Gateway, Later, main

PAYMENTS = 600


def check():
    alice, bob = Gateway("alice"), Gateway("bob", Application())
    alice.pay(bob, "earlier")
    requests = b"".join(alice.request(bob, f"payment-{it}", bytes(100)) for it in range(PAYMENTS))
    began = time.time()
    if CONTROL:
        deadline = time.strftime("%FT%TZ", time.gmtime(began + 5))
        requests = requests.replace(b" HTTP/1.1", f"&deadline={deadline} HTTP/1.1".encode())
    connection = alice.connect()
    Later(connection.sendall, requests)
    replies, outcomes = connection.makefile("rb"), Counter()
    for _ in range(PAYMENTS):
        head = dict(line.lower().partition(b":")[::2] for line in iter(lambda: replies.readline().strip(), b""))
        reply = json.loads(replies.read(int(head[b"content-length"])))
        outcomes[reply["reason"] or reply["outcome"]] += 1
    return outcomes["acknowledged"] < PAYMENTS, f"after {time.time() - began:.1f} s: {dict(outcomes)}"


main(check)
