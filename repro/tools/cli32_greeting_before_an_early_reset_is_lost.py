"""A server turns each connection away: it writes one line, and resets. Twenty clients call at a time.

"What a program wrote before it reset its connection is passed on first" (tools.md). If the reset comes before the
serving tunnel has looked at its new socket, `connect_from` in reach.rs takes it for a failure to connect, and drops
the socket with the line in it. In the control the server waits 0.3 s between the line and the reset.
"""

import os
import socket
import time
from collections import Counter

from harness import CONTROL, Network, abort, background, dial, fault, held, read_to_end

LINE = b"421 too busy, call again later\r\n"


def turn_away(connection):
    time.sleep(0.3)
    abort(connection)


def call():
    with dial(tunnel) as connection:
        results.append(read_to_end(connection, 10))


listener = socket.create_server(("127.0.0.1", 0), backlog=512)
if os.fork() == 0:
    while True:
        accepted = listener.accept()[0]
        accepted.sendall(LINE)
        background(turn_away, accepted) if CONTROL else abort(accepted)

network, results = Network(), []
tunnel = network.connect(network.serve(listener.getsockname()[1]))
for _ in range(20):
    for caller in [background(call) for _ in range(20)]:
        caller.join()
if lost := Counter(it for it in results if it != (LINE, "reset")):
    fault(f"{lost.total()} of {len(results)} clients did not get the line that came before the reset: {dict(lost)}")
held(f"all {len(results)} clients got the line, and then the reset")
