"""The way from a client to its gateway drops packets for 5 s. The client gives up after 2 s, and closes.

With no reply, "asking is safe 2 s after the timeout", so the client asks then, hears no, and may pay
by other means. But its kernel goes on sending the request. The gateway counts the timeout from the
arrival, and serves a client that has closed (`half_close` in http/server.rs), so the payment is made.
Control: the client ends its connection with a reset, which the manual does not ask for.
"""

import socket
import struct
import time

from harness import CONTROL, Application, Gateway, drop, heal, main, need, read_reply, sleep_until, wait_for


def check():
    application = Application()
    alice, bob = Gateway("alice"), Gateway("bob", application)
    connection = alice.connect()
    connection.sendall(alice.request(bob, "earlier"))
    need(read_reply(connection, time.monotonic()).status == 200, "the first payment failed")
    drop(f"tcp dport {alice.port}")
    began = time.time()
    connection.sendall(alice.request(bob, "given-up", timeout=1))
    sleep_until(began + 2)
    if CONTROL:
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    connection.close()
    sleep_until(began + 5)
    need(not application.got("given-up"), "the payment passed the fault")
    heal()
    if delivery := wait_for(lambda: application.got("given-up"), 12):
        return True, f"asking was safe after 3 s, and the application got the payment after {delivery.at - began:.1f} s"
    return False, "the payment that its client gave up was never delivered"


main(check)
