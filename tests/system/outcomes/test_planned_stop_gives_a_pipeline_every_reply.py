"""A planned stop gives each delivered payment of a pipeline its reply.

A client pipelines a batch, and takes 10 ms over each reply. Its gateway gets SIGTERM while later requests are unread. A
close would then be a reset, which throws away the replies that wait for room. Control: the client reads each reply at
once.
"""

import time
from contextlib import suppress
from http.client import parse_headers

from harness.applications import Application
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL
from harness.timing import Later, wait_for
from harness.verdict import judge, need

BATCH, STOP_AFTER = 4000, 1500


def test_planned_stop_gives_a_pipeline_every_reply() -> None:
    start_network()
    application = Application()
    alice, bob = Gateway("alice"), Gateway("bob", application)
    alice.pay(bob, "earlier")
    application.deliveries.clear()
    connection = alice.connect()

    def write():
        with suppress(OSError):
            connection.sendall(b"".join(alice.request(bob, f"payment-{n}", bytes(2000), 60) for n in range(BATCH)))

    def stop():
        need(wait_for(lambda: len(application.deliveries) > STOP_AFTER, 40), "too few were delivered")
        alice.signal("TERM")

    Later(write)
    Later(stop)
    replies, told = connection.makefile("rb"), 0
    with suppress(OSError):
        while status := replies.readline():
            replies.read(int(parse_headers(replies).get("Content-Length") or 0))
            told += status.startswith(b"HTTP/1.1 200")
            time.sleep(0 if CONTROL else 0.01)
    code, delivered = alice.wait(), len(application.deliveries)
    need(delivered < BATCH, "the batch ended before the stop")
    judge(
        told < delivered, f"{delivered} payments were delivered, {told} got a reply, and the gateway exited with {code}"
    )
