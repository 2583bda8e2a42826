"""A client pipelines a batch of payments, and takes 10 ms over each reply. Its gateway gets SIGTERM meanwhile.

The gateway closes the socket while later requests are unread in it. That is a reset, which throws away the replies
that still wait for room at the client. So a planned stop leaves delivered payments with no outcome.
Control: the client reads each reply at once.
"""

import time
from contextlib import suppress
from http.client import parse_headers

from harness import CONTROL, Application, Gateway, Later, main, need, wait_for

BATCH, STOP_AFTER = 4000, 1500


def check():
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
    return (
        told < delivered,
        f"{delivered} payments were delivered, {told} got a reply, and the gateway exited with {code}",
    )


main(check)
