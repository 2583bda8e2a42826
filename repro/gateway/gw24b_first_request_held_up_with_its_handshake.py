"""As gw24a, but on a new connection, whose handshake's last packet is held up with the request.

To the gateway, the connection and its request are then both new. A second client, held up in the same way, only closes its
sending half, and must be served. Control: the first client ends its connection with a reset.
"""

import socket
import struct
import time

from harness import (
    CONTROL,
    PORTS,
    Application,
    Gateway,
    drop,
    heal,
    judge_outcome,
    main,
    need,
    read_reply,
    sleep_until,
    wait_for,
)


def check():
    application = Application()
    alice, bob = Gateway("alice"), Gateway("bob", application)
    alice.pay(bob, "earlier")
    ports = next(PORTS), next(PORTS)
    drop(*(f"tcp sport {port} tcp flags & syn == 0" for port in ports))
    began = time.time()
    leaving, waiting = (socket.create_connection(("127.0.0.1", alice.port), 90, ("", port)) for port in ports)
    leaving.sendall(alice.request(bob, "given-up", body=bytes(3000), timeout=1))
    waiting.sendall(alice.request(bob, "awaited"))
    waiting.shutdown(socket.SHUT_WR)
    sleep_until(began + 2)
    if CONTROL:
        leaving.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    leaving.close()
    told = alice.void("given-up")
    sleep_until(began + 5)
    need(not application.got("given-up"), "the payment passed the fault")
    heal()
    if (reply := read_reply(waiting, time.monotonic())).status != 200:
        return True, f"the client that still waited got {reply}"
    wait_for(lambda: application.got("given-up"), 8)
    return judge_outcome(told, application, "given-up")


main(check)
