"""CLI-20: the server behind `tunnel serve --to 127.0.0.1:50000` is down, and clients keep trying.

Each must be reset (C4). But now and then Linux gives the tunnel's socket port 50000 as its own, and
it connects to itself. That client reads its own request as the server's answer, and an orderly end.
`reach` in tunnel/switch.rs does not compare the socket's two addresses.
In the control the server's port lies outside the range from which Linux picks.
"""

import socket
import time

from harness import CONTROL, Network, background, dial, fault, held, read_to_end, unsure

# Linux has about 14,000 even ports to pick from, so this many tries all miss once in 300 runs.
TRIES = 80_000

network = Network()
tunnel = network.connect(network.serve(8080 if CONTROL else 50000))
answers, resets, end = [], [], time.monotonic() + 100


def keep_trying():
    while not answers and len(resets) < TRIES and time.monotonic() < end:
        try:
            with dial(tunnel) as connection:
                connection.sendall(b"pay 100")
                connection.shutdown(socket.SHUT_WR)
                data, how = read_to_end(connection, 20)
        except OSError:
            data, how = b"", "reset"
        (answers if data else resets).append((data, how))


for thread in [background(keep_trying) for _ in range(64)]:
    thread.join()
if answers:
    fault(f"no server runs, so every client should be reset; after {len(resets)} tries one read {answers[0]}")
if len(resets) < TRIES:
    unsure(f"there was time for only {len(resets)} tries")
held(f"none of {len(resets)} clients got an answer")
