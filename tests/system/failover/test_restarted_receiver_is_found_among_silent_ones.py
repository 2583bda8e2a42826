"""A receiver that restarts is paid within 10 s, although the gateway's other receivers are down (M9).

All 30 receivers crash, and payments to them go on. Four times, the one that has had the fewest packets of late is
started again at its address. In the control there are 10 receivers.
"""

import http.client
import json
import random
import re
import time
from collections import Counter

import pytest

from harness.commands import run
from harness.lab import ALICE, BOB, Network
from harness.pages import new_payment
from harness.process import Program
from harness.setting import CONTROL
from harness.timing import Later, wait_for
from harness.verdict import fault, held, unsure

PORTS, EXCUSED_S, WATCH_S = range(31000, 31010 if CONTROL else 31030), 10, 20


def packets():
    found = re.findall(r"dport (\d+) counter packets (\d+)", run("nft", "list", "table", "ip", "count"))
    return Counter({int(port): int(count) for port, count in found})


@pytest.mark.long
def test_restarted_receiver_is_found_among_silent_ones() -> None:
    network = Network()
    replies = []

    def receiver(port):
        return network.recv("--bind", f"{network.ip(BOB)}:{port}")

    def pay(port):
        began, connection = time.monotonic(), http.client.HTTPConnection("127.0.0.1", 8001)
        connection.request(
            "POST", f"/v1/messages?to={BOB},{network.ip(BOB)}:{port}/0", b"pay 100", new_payment("127.0.0.1:8001")
        )
        replies.append((began, port, json.load(connection.getresponse())["outcome"], time.monotonic()))

    def keep_paying():
        while True:
            for port in random.sample(PORTS, len(PORTS)):
                Later(pay, port)
                time.sleep(1 / len(PORTS))

    def outcomes(port, since):
        return Counter(it[2] for it in replies if it[1] == port and it[0] > since)

    receivers = [receiver(port) for port in PORTS]
    Program("gateway", "--net", network.net(ALICE), "--listen", "127.0.0.1:8001").first_line()
    rules = "".join(f"  ip daddr {network.ip(BOB)} udp dport {port} counter\n" for port in PORTS)
    run(
        "nft",
        "-f",
        "-",
        input=f"table ip count {{\n chain c {{\n  type filter hook input priority 0;\n{rules} }}\n}}\n",
    )
    Later(keep_paying)
    if not wait_for(lambda: all(outcomes(port, 0)["acknowledged"] for port in PORTS), 10):
        unsure("the first payments failed")
    for it in receivers:
        it.kill()
    time.sleep(10)
    waits = []
    for _ in range(4):
        before = packets()
        time.sleep(5)
        probes = packets() - before
        print("packets for each receiver in 5 s:", [probes[port] for port in PORTS])
        port = min(PORTS, key=probes.__getitem__)
        successor, opened = receiver(port), time.monotonic()
        wait_for(lambda it=successor: len(it.lines()) > 1, WATCH_S)
        waits.append(round(time.monotonic() - opened, 1))
        if waits[-1] > EXCUSED_S:
            fault(
                f"a restarted receiver got nothing for {waits[-1]} s; its payments ended {dict(outcomes(port, opened))}"
            )
        successor.kill()
        time.sleep(3)
    held(f"restarted receivers were paid after {waits} s")
