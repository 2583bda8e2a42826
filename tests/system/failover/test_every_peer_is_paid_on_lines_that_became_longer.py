"""Each of a gateway's 16 receivers is paid again after its member's lines grow to a round trip of 1.3 s.

Nothing is lost or queued. In the control the lines grow by 400 ms each way.
"""

import http.client
import json
import time
from collections import Counter

import pytest

from harness.lab import ALICE, Network
from harness.pages import new_payment
from harness.process import Program
from harness.setting import CONTROL
from harness.timing import Later
from harness.verdict import fault, held, unsure

RECEIVERS, WATCH_S, EXCUSED_S = 16, 35, 25


@pytest.mark.long
def test_every_peer_is_paid_on_lines_that_became_longer() -> None:
    network = Network()
    receivers = [network.recv().address for _ in range(RECEIVERS)]
    Program("gateway", "--net", network.net(ALICE), "--listen", "127.0.0.1:8001").first_line()
    replies = []

    def pay(to):
        began, connection = time.monotonic(), http.client.HTTPConnection("127.0.0.1", 8001)
        connection.request("POST", f"/v1/messages?to={to}", b"pay 100", new_payment("127.0.0.1:8001"))
        replies.append((began, to, json.load(connection.getresponse())["outcome"]))

    def pay_for(seconds):
        for to in receivers * 2 * seconds:
            Later(pay, to)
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
