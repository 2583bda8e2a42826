"""A local client whose kernel paces it (200 KB/s) writes 75 payments of 20 KB at once. There is no fault.

They wait in its kernel, and the gateway's socket is never crowded, so that kernel is never asked.
Control: the client is not paced.
"""

import socket
import time

from harness import CONTROL, Application, Gateway, main, need, sh

SO_MAX_PACING_RATE, BATCH, TIMEOUT, LATENESS = 47, 75, 1, 2


def check():
    sh("ip", "link", "set", "lo", "mtu", "1500")
    application = Application()
    alice, bob = Gateway("alice"), Gateway("bob", application)
    alice.pay(bob, "earlier")
    connection, written = alice.connect(), {}
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 2 << 20)
    if not CONTROL:
        connection.setsockopt(socket.SOL_SOCKET, SO_MAX_PACING_RATE, 200_000)
    for key in (f"payment-{n}" for n in range(BATCH)):
        connection.sendall(alice.request(bob, key, b"x" * 20_000, TIMEOUT))
        written[key] = time.time()
    connection.shutdown(socket.SHUT_WR)
    need(connection.makefile("rb").read().count(b'"outcome"') == BATCH, "replies are missing")
    ages = [it.at - written[it.key] for it in application.deliveries if it.key in written]
    late = [age for age in ages if age > TIMEOUT + LATENESS]
    return bool(late), f"{len(late)} of {BATCH} were delivered late, up to {max(late, default=0):.1f} s after writing"


main(check)
