"""A whole answer reaches a client that stalls for 66 s, half-closes, and then reads (C5).

The server has sent it and closed. Its kernel forgets the connection, and answers the tunnel's FIN with a reset. The
sizes vary, since the answer must end in that socket's buffer. In the control the stall is 5 s.
"""

import socket
import time

import pytest

from harness.lab import Network
from harness.setting import CONTROL
from harness.tcp import dial, read_to_end, server
from harness.timing import Later
from harness.verdict import fault, held

SIZES = range(4_000_000, 8_000_000, 250_000)


def answer(connection):
    connection.sendall(bytes(int(connection.recv(100))))


@pytest.mark.long
def test_late_half_close_keeps_a_whole_answer() -> None:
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
    for thread in [Later(fetch, size) for size in SIZES]:
        thread.join()
    if cut := {size: ends.get(size) for size in SIZES if ends.get(size) != (size, "closed")}:
        fault(f"{len(cut)} of {len(SIZES)} answers did not come whole: {cut}")
    held(f"all {len(SIZES)} answers came whole")
