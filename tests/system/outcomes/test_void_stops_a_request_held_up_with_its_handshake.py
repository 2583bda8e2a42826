"""A void stops a request that is held up for 5 s with the last packet of its connection's handshake.

To the gateway, the connection and its request are then both new. A second client, held up in the same way, only closes
its sending half, and must be served. Control: the first client ends its connection with a reset.
"""

import socket
import struct
import time

from harness.applications import Application, judge_outcome
from harness.firewall import drop, heal
from harness.gateways import Gateway, read_reply, start_network
from harness.setting import CONTROL, PORTS
from harness.timing import sleep_until_wall, wait_for
from harness.verdict import fault, judge, need


def test_void_stops_a_request_held_up_with_its_handshake() -> None:
    start_network()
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
    sleep_until_wall(began + 2)
    if CONTROL:
        leaving.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    leaving.close()
    told = alice.void("given-up")
    sleep_until_wall(began + 5)
    need(not application.got("given-up"), "the payment passed the fault")
    heal()
    if (reply := read_reply(waiting, time.monotonic())).status != 200:
        fault(f"the client that still waited got {reply}")
    wait_for(lambda: application.got("given-up"), 8)
    judge(*judge_outcome(told, application, "given-up"))
