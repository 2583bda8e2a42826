"""FO-25: a member's lines grow to a round trip of 1.3 s, and some of a gateway's 16 receivers are never paid again.

Nothing is lost or queued. The host believes such a step of eight paths, "and then of one a second" (failover.md). But a
path is asked about only at its first late answer, so the other peers stay silent for good.
In the control the lines grow by 400 ms each way.
"""

import http.client
import json
import time
from collections import Counter

from harness import ALICE, CONTROL, Network, Program, background, fault, held, new_key, unsure

RECEIVERS, WATCH_S, EXCUSED_S = 16, 35, 25
network = Network()
receivers = [network.recv().address for _ in range(RECEIVERS)]
Program("gateway", "--net", network.net(ALICE), "--listen", "127.0.0.1:8001").first_line()
replies = []


def pay(to):
    began, connection = time.monotonic(), http.client.HTTPConnection("127.0.0.1", 8001)
    connection.request("POST", f"/v1/messages?to={to}", b"pay 100", new_key())
    replies.append((began, to, json.load(connection.getresponse())["outcome"]))


def pay_for(seconds):
    for to in receivers * 2 * seconds:
        background(pay, to)
        time.sleep(0.5 / RECEIVERS)


pay_for(2)
if {it[2] for it in replies} != {"acknowledged"}:
    unsure(f"the first payments got {replies}")
for link in 1, 2:
    network.degrade(f"{ALICE}#{link}", f"delay_ms: {400 if CONTROL else 650}")
changed = time.monotonic()
pay_for(WATCH_S)
time.sleep(5.5)
late = [it for it in replies if it[0] > changed + EXCUSED_S]
unpaid = set(receivers) - {to for _, to, outcome in late if outcome == "acknowledged"}
summary = f"from {EXCUSED_S} s after the change, {len(unpaid)} of {RECEIVERS} receivers got no payment"
summary += f": {dict(Counter(it[2] for it in late))}"
if unpaid:
    fault(summary)
held(summary)
