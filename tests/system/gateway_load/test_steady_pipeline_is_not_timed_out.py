"""No request of a steady pipeline ends before its time.

A client keeps 16 payments of 20 KB under way on one connection, and then 4 of 100 KB. The socket is never empty, and in
the second case it is crowded now and then, so neither moment can date a request. Control: one payment is under way at a
time.
"""

import json
import socket
import threading
import time
from collections import Counter, deque
from http.client import parse_headers

import pytest

from harness.applications import Application
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL
from harness.verdict import judge, need

SECONDS, TIMEOUT = 17, 5


def book(delivery):
    time.sleep(0.03)
    return 204


def pipeline(alice, bob, depth, body):
    connection, room, written = alice.connect(), threading.Semaphore(1 if CONTROL else depth), deque()
    end = time.monotonic() + SECONDS

    def write():
        while room.acquire() and time.monotonic() < end:
            written.append(time.monotonic())
            connection.sendall(alice.request(bob, f"payment-{written[-1]}", body))
        connection.shutdown(socket.SHUT_WR)

    threading.Thread(target=write, daemon=True).start()
    replies, outcomes, early = connection.makefile("rb"), Counter(), []
    while replies.readline():
        reply = json.loads(replies.read(int(parse_headers(replies)["Content-Length"])))
        took = time.monotonic() - written.popleft()
        room.release()
        outcomes[reply["outcome"]] += 1
        if reply["outcome"] != "acknowledged" and took < TIMEOUT / 2:
            early.append((took, reply["reason"]))
    need(outcomes["acknowledged"] > 50, f"too few were paid: {dict(outcomes)}")
    if early:
        took, reason = min(early)
        return (
            True,
            f"{dict(outcomes)}; one ended {took:.2f} s after it was written, with a timeout of {TIMEOUT} s: {reason}",
        )
    return False, f"none ended before its time: {dict(outcomes)}"


@pytest.mark.long
def test_steady_pipeline_is_not_timed_out() -> None:
    start_network()
    alice, bob = Gateway("alice"), Gateway("bob", Application(book))
    alice.pay(bob, "earlier")
    judge(*max(pipeline(alice, bob, depth, b"x" * size) for depth, size in [(16, 20_000), (4, 100_000)]))
