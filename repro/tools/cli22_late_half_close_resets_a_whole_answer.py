"""CLI-22: a server sends its answer and closes. The client stalls for 66 s, half-closes, and then reads.

A stalled reader slows only its writer (C5), so the whole answer must come. But by then the server's
kernel has forgotten the connection, and answers the tunnel's FIN with a reset. `failure` in
tunnel/carry.rs takes that for a broken connection, though the socket holds all the rest and its end.
The sizes vary, since the answer must end in that socket's buffer. In the control the stall is 5 s.
"""

import socket
import time

from harness import CONTROL, Network, background, dial, fault, held, read_to_end, server

SIZES = range(4_000_000, 8_000_000, 250_000)


def answer(connection):
    connection.sendall(bytes(int(connection.recv(100))))


def fetch(size):
    with dial(tunnel) as connection:
        connection.sendall(b"%d" % size)
        time.sleep(5 if CONTROL else 66)
        connection.shutdown(socket.SHUT_WR)
        time.sleep(3)
        data, how = read_to_end(connection, 20)
        ends[size] = (len(data), how)


network, ends = Network(), {}
tunnel = network.connect(network.serve(server(answer)))
for thread in [background(fetch, size) for size in SIZES]:
    thread.join()
if cut := {size: ends.get(size) for size in SIZES if ends.get(size) != (size, "closed")}:
    fault(f"{len(cut)} of {len(SIZES)} answers did not come whole: {cut}")
held(f"all {len(SIZES)} answers came whole")
