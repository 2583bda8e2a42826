"""An application reads a message of 1 MB slowly, and the receiving gateway is paused once its kernel has all of it.

The request must not become whole after Tessa-Deadline. But the kernel goes on sending, and starts its user timeout again
at each sign of progress. Control: no pause, so the gateway resets the connection in time.
"""

import socket
import time

from harness import CONTROL, Application, Gateway, Later, main, need, wait_for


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


def check():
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
    if delivery.whole_at and delivery.whole_at > delivery.deadline:
        return True, f"the request became whole {delivery.whole_at - delivery.deadline:.1f} s after Tessa-Deadline"
    return False, f"the application got only {len(delivery.body)} bytes"


main(check)
