"""Plain requests are held up for 3 s. Their clients give up after 1 s, and close.

A client's kernel sends its FIN once the request is acknowledged. `has_left` waits for that for twice the least
round trip, which here is some microseconds, and the timer's next tick. A FIN that takes a millisecond is missed.
It is a race, which a busy machine makes likelier. Control: the clients end with a reset.
"""

import socket
import struct
import time

from harness import CONTROL, Application, Gateway, drop, heal, main, sleep_until

CLIENTS, ROUNDS = 400, 10


def check():
    application = Application()
    alice, bob = Gateway("alice"), Gateway("bob", application)
    alice.pay(bob, "earlier")
    for number in range(1, ROUNDS + 1):
        connections = [alice.connect() for _ in range(CLIENTS)]
        drop(f"tcp dport {alice.port}")
        began = time.time()
        for connection in connections:
            connection.sendall(alice.request(bob, "given-up", timeout=0.5))
        sleep_until(began + 1)
        for connection in connections:
            if CONTROL:
                connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            connection.close()
        sleep_until(began + 2.7)
        heal()
        sleep_until(began + 4.5)
        if paid := application.deliveries[1:]:
            late = f"{len(paid)} of {number * CLIENTS} payments came after {paid[0].at - began:.1f} s"
            return True, f"asking was safe after 2.5 s, and {late}"
    return False, f"none of {ROUNDS * CLIENTS} payments that their clients gave up was delivered"


main(check)
