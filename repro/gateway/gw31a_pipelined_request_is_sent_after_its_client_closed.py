"""Two pipelined requests are held up for 5 s. Their client gives up after 2 s, and closes.

A request that may have been held up "is not sent if its client has closed the connection". But `has_left`
asks the client only once its FIN has come, and that waits behind the second request, which is not yet read.
Control: the first request alone.
"""

import socket
import time

from harness import CONTROL, Application, Gateway, drop, heal, main, sleep_until, wait_for

SO_SNDBUFFORCE = 32


def check():
    application = Application()
    alice, bob = Gateway("alice"), Gateway("bob", application)
    alice.pay(bob, "earlier")
    connection = alice.connect()
    connection.setsockopt(socket.SOL_SOCKET, SO_SNDBUFFORCE, 1 << 20)
    drop(f"tcp dport {alice.port}")
    began = time.time()
    connection.sendall(alice.request(bob, "given-up", timeout=1))
    if not CONTROL:
        connection.sendall(alice.request(bob, "next", bytes(300_000), timeout=1))
    sleep_until(began + 2)
    connection.close()
    sleep_until(began + 5)
    heal()
    if delivery := wait_for(lambda: application.got("given-up"), 10):
        return True, f"asking was safe after 3 s, and the application got the payment after {delivery.at - began:.1f} s"
    return False, "the payment that its client gave up was never delivered"


main(check)
