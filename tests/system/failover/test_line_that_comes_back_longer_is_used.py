"""Payments resume on a line that comes back from an outage with a round trip of 1.3 s.

A gateway's policy leaves it one path. That is cut for 3 s, and returns 650 ms longer each way, with no loss or queue. A
timeout of 5 s has room for that. In the control the line grows by 400 ms each way.
"""

import http.client
import json
import time
from collections import Counter

import pytest

from harness.lab import ALICE, SOUTH, Network, avoiding
from harness.pages import new_payment
from harness.process import Program
from harness.setting import CONTROL, write
from harness.timing import Later
from harness.verdict import fault, held, unsure

RATE, WATCH_S, EXCUSED_S = 10, 30, 20


@pytest.mark.long
def test_line_that_comes_back_longer_is_used() -> None:
    network = Network()
    receiver, policy = network.recv(), write("policy.yaml", avoiding(SOUTH))
    Program("gateway", "--net", network.net(ALICE), "--listen", "127.0.0.1:8001", "--policy", policy).first_line()
    replies = []

    def pay():
        began, connection = time.monotonic(), http.client.HTTPConnection("127.0.0.1", 8001)
        connection.request("POST", f"/v1/messages?to={receiver.address}", b"pay 100", new_payment("127.0.0.1:8001"))
        reply = json.load(connection.getresponse())
        replies.append((began, reply["outcome"], reply["reason"]))

    def pay_for(seconds):
        for _ in range(RATE * seconds):
            Later(pay)
            time.sleep(1 / RATE)

    pay_for(2)
    if {it[1] for it in replies} != {"acknowledged"}:
        unsure(f"the first payments got {replies}")
    network.degrade(f"{ALICE}#1", "loss: 1")
    pay_for(3)
    network.degrade(f"{ALICE}#1", f"delay_ms: {400 if CONTROL else 650}")
    healed = time.monotonic()
    pay_for(WATCH_S)
    fresh = network.send(receiver.address, write("payment.xml", "pay 100"), "--policy", policy, "--timeout", "10")
    if fresh.wait() != 0:
        unsure(f"the line does not work for a new sender: {fresh.said()}")
    time.sleep(3)
    late = Counter(it[1:] for it in replies if it[0] > healed + EXCUSED_S)
    summary = f"from {EXCUSED_S} to {WATCH_S} s after the line came back, payments ended {dict(late)}"
    if set(late) != {("acknowledged", None)}:
        fault(summary)
    held(summary)
