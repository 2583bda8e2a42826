"""A client keeps 4 payments of 100 KB under way on one connection, and reads each reply as it comes. There is no fault.

That is under the 512 KiB that the manual allows, but the socket counts as crowded (tcp.rs), and is never empty again.
So after one timeout, requests that were written a moment ago are refused, or leave too late for an answer.
Control: one payment is under way at a time.
"""

import json
import socket
import threading
import time
from collections import Counter, deque
from http.client import parse_headers

from harness import CONTROL, Application, Gateway, main, need

DEPTH, BODY, SECONDS, TIMEOUT = 1 if CONTROL else 4, b"x" * 100_000, 17, 5


def book(delivery):
    time.sleep(0.03)
    return 204


def check():
    alice, bob = Gateway("alice"), Gateway("bob", Application(book))
    alice.pay(bob, "earlier")
    connection, room, written = alice.connect(), threading.Semaphore(DEPTH), deque()
    end = time.monotonic() + SECONDS

    def write():
        while room.acquire() and time.monotonic() < end:
            written.append(time.monotonic())
            connection.sendall(alice.request(bob, f"payment-{written[-1]}", BODY))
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


main(check)
