"""A request with timeout=1 and no deadline is held up for 5 s, and its connection stays open, as a proxy may keep it.

Its client asks the receiver 2 s after the timeout, and hears no. The gateway then gets the very bytes of a client that has
only just written, and pays. Control: the request has a deadline.
"""

import time
from datetime import UTC, datetime
from urllib.parse import quote

from harness import CONTROL, Application, Gateway, drop, heal, main, need, read_reply, sleep_until


def check():
    application = Application()
    alice, bob = Gateway("alice"), Gateway("bob", application)
    alice.pay(bob, "earlier")
    connection, began, request = alice.connect(), time.time(), alice.request(bob, "late", timeout=1)
    if CONTROL:
        moment = quote(datetime.fromtimestamp(began + 1, UTC).isoformat())
        request = request.replace(b" HTTP/1.1", f"&deadline={moment} HTTP/1.1".encode(), 1)
    drop(f"tcp dport {alice.port}")
    connection.sendall(request)
    sleep_until(began + 5)
    heal()
    need(read_reply(connection, time.monotonic()).status, "no reply came")
    if delivery := application.got("late"):
        return True, f"the timeout was 1 s, and the application got the payment after {delivery.at - began:.1f} s"
    return False, "the payment that was held up was not delivered"


main(check)
