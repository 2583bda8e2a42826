"""A steady reader gets all that was written before a reset.

A server writes 500 KB, waits until the tunnel's socket has all of it, and resets. The client waits 10 ms between reads.
In the control the answer is 20 KB, which fits the client's own buffer.
"""

import time

from harness.lab import Network
from harness.setting import CONTROL
from harness.tcp import abort, dial, server, unacknowledged
from harness.timing import wait_for
from harness.verdict import fault, held

SIZE = 20_000 if CONTROL else 500_000


def answer(connection):
    connection.sendall(bytes(SIZE))
    wait_for(lambda: not unacknowledged(connection), 10)
    abort(connection)


def test_steady_reader_gets_all_before_a_reset() -> None:
    def fetch():
        size = 0
        with dial(tunnel) as connection:
            connection.settimeout(20)
            try:
                while data := connection.recv(16384):
                    size += len(data)
                    time.sleep(0.01)
            except ConnectionResetError:
                return size
        fault("an answer that was reset ended in order")

    network = Network()
    tunnel = network.connect(network.serve(server(answer)))
    sizes = [fetch() for _ in range(5)]
    if min(sizes) < SIZE:
        fault(f"of {SIZE} bytes that were written before the reset, readers that never stalled got {sizes}")
    held(f"each reader got all {SIZE} bytes, and then the reset")
