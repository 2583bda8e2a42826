"""Twelve clients pay batches of 100, each over a line of 10 Mbit/s, and repeat what gets 507 after 50 ms. Their gateway
gets SIGTERM. No payment has a timeout over 5 s, so it must exit well within the 62 s that a request may take.

Control: the same clients send the same bytes to /v1/messages, as one payment.
"""

import json
import subprocess
import time
from collections import Counter
from contextlib import closing, suppress
from http.client import HTTPConnection, HTTPException
from itertools import count

import pytest

from harness.applications import Application
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL
from harness.timing import Later, wait
from harness.verdict import fault, held

CLIENTS, BATCH, BYTES_PER_S, PIECE, LIMIT_S = 12, 100, 1_250_000, 16_384, 75


def over_a_line(text):
    for at in range(0, len(text), PIECE):
        yield text[at : at + PIECE]
        time.sleep(PIECE / BYTES_PER_S)


@pytest.mark.long
def test_gateway_stops_amid_a_stream_of_batches() -> None:
    start_network()
    alice, bob = Gateway("alice"), Gateway("bob", Application())
    alice.warm(bob)
    log, target, told = alice.log_header(), alice.target(bob, 5), Counter()

    def post(key):
        """Returns the statuses."""
        part = {"query": target.partition("?")[2], "body": "x" * 2400}
        requests = [part | {"headers": log | {"Idempotency-Key": f"{key}-{it}"}} for it in range(BATCH)]
        text = json.dumps({"requests": requests}).encode()
        path, headers = (target, log | {"Idempotency-Key": key}) if CONTROL else ("/v1/batch", {})
        with suppress(OSError, HTTPException), closing(HTTPConnection("127.0.0.1", alice.port, timeout=70)) as it:
            it.request("POST", path, over_a_line(text), headers | {"Content-Length": str(len(text))})
            response = it.getresponse()
            return [it["status"] for it in json.load(response).get("responses", [])] or [response.status]
        return [None]

    def client(name):
        for number in count():
            while {507, None} & set(statuses := post(f"{name}-{number}")):
                told.update(statuses)
                time.sleep(0.05)
            told.update(statuses)

    for it in range(CLIENTS):
        Later(client, it)
        time.sleep(0.02)
    wait("the first payments", lambda: told[200] > 50)
    began = time.monotonic()
    alice.signal("TERM")
    try:
        alice.wait(LIMIT_S)
    except subprocess.TimeoutExpired:
        fault(f"it still runs {LIMIT_S} s after SIGTERM, and takes no payment: {dict(told)}")
    held(f"it exited after {time.monotonic() - began:.1f} s: {dict(told)}")
