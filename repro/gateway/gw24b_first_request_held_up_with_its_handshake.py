"""As gw24a, but on a new connection, whose handshake's last packet is held up with the request.

To the gateway, the connection and its request are then both new. A second client, held up in the same way, only closes its
sending half, and must be served. Control: the first client ends its connection with a reset.
"""

import socket
import struct
import time

from harness import CONTROL, Application, Gateway, drop, heal, main, need, read_reply, sleep_until, wait_for


def check():
    application = Application()
    alice, bob = Gateway("alice"), Gateway("bob", application)
    alice.pay(bob, "earlier")
    drop(f"tcp dport {alice.port} tcp flags & syn == 0")
    began, leaving, waiting = time.time(), alice.connect(), alice.connect()
    leaving.sendall(alice.request(bob, "given-up", body=bytes(3000), timeout=1))
    waiting.sendall(alice.request(bob, "awaited"))
    waiting.shutdown(socket.SHUT_WR)
    sleep_until(began + 2)
    if CONTROL:
        leaving.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    leaving.close()
    sleep_until(began + 5)
    need(not application.got("given-up"), "the payment passed the fault")
    heal()
    if (reply := read_reply(waiting, time.monotonic())).status != 200:
        return True, f"the client that still waited got {reply}"
    if delivery := wait_for(lambda: application.got("given-up"), 8):
        return True, f"asking was safe after 3 s, and the application got the payment after {delivery.at - began:.1f} s"
    return False, "the payment that its client gave up was never delivered, and the awaited one was"


main(check)
