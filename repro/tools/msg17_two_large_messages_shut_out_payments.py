"""MSG-17: two messages of 16 MiB are under way on a line of 20 Mbit/s, and a payment follows them.

Messages up to 64 KiB pass larger ones (F8). But both kinds share a session's 32 MiB (`admit` in
endpoint/engine/sender/mod.rs), so the payment is not admitted, and ends as not sent.
In the control the large messages have 15 MiB.
"""

import http.client
import time

from harness import ALICE, CONTROL, Network, Program, background, fault, held, unsure

network = Network(alice_mbit=20)
receiver = network.recv()
Program("gateway", "--net", network.net(ALICE), "--listen", "127.0.0.1:8001").first_line()


def post(body, timeout):
    connection, began = http.client.HTTPConnection("127.0.0.1", 8001), time.monotonic()
    connection.request("POST", f"/v1/messages?to={receiver.address}&timeout={timeout}", body)
    return connection.getresponse().status, time.monotonic() - began


if post(b"earlier", 5)[0] != 200:
    unsure("the first payment failed")
large = [background(post, bytes((15 if CONTROL else 16) << 20), 60) for _ in range(2)]
time.sleep(1)
if not all(it.is_alive() for it in large):
    unsure("a large message ended early")
status, took = post(b"pay 100", 5)
if status != 200 or took > 2:
    fault(f"expected the payment to pass the large messages; it got {status} after {took:.1f} s")
held(f"the payment was acknowledged after {took:.2f} s")
