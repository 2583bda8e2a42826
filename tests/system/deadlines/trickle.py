"""An application reads a message of 1 MB slowly, and the receiving gateway is paused once its kernel has all of it."""

import socket
import time

from harness.applications import Application
from harness.gateways import Gateway
from harness.setting import CONTROL
from harness.timing import Later, wait_for
from harness.verdict import need


class Slow(Application):
    def read_body(self, stream, delivery):
        length = int(delivery.headers["content-length"])
        try:
            while len(delivery.body) < length and (more := stream.read1(min(16384, length - len(delivery.body)))):
                delivery.body += more
                time.sleep(0.15)
            delivery.whole_at = time.time() if len(delivery.body) == length else None
        finally:
            delivery.has_ended = True
        return delivery.whole_at


def trickle():
    """Returns the application and the two gateways, once the request has ended."""
    application = Slow()
    application.listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
    bob, alice = Gateway("bob", application), Gateway("alice")
    alice.pay(bob, "before")
    Later(alice.post, bob, "late", body=bytes(1_000_000), timeout=3)
    delivery = wait_for(lambda: application.got("late"), 3)
    need(delivery, "the request did not begin")
    time.sleep(0.5)
    if not CONTROL:
        bob.signal("STOP")
    wait_for(lambda: delivery.has_ended, 20)
    return application, alice, bob
