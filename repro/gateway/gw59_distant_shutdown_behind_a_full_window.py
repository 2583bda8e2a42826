"""A distant client has left its buffer full of replies. It writes a payment during an outage, and gives up with shutdown.

To the gateway that is a half-close, so it pays. Control: the client is local.
"""

import socket
import time

from distant import connect
from harness import Application, Gateway, drop, heal, main, need, sleep_until, wait_for


def check():
    application, connection = Application(), socket.socket()
    alice, bob = Gateway("alice"), Gateway("bob", application)
    alice.pay(bob, "earlier")
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 10)
    connect(connection, alice)
    for n in range(60):
        connection.sendall(alice.request(bob, f"payment-{n}", timeout=30))
        time.sleep(0.02)
    time.sleep(2)
    drop(f"tcp dport {alice.port}")
    began = time.time()
    connection.sendall(alice.request(bob, "given-up", timeout=1))
    sleep_until(began + 2)
    connection.shutdown(socket.SHUT_RDWR)
    sleep_until(began + 5)
    need(not application.got("given-up"), "the payment passed the fault")
    heal()
    if delivery := wait_for(lambda: application.got("given-up"), 12):
        return True, f"asking was safe after 3 s, and the application got the payment after {delivery.at - began:.1f} s"
    return False, "the payment that its client gave up was never delivered"


main(check)
