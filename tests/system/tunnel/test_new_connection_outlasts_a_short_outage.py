"""Connections made during an outage of 20 s must outlast it, as one made before it does.

The control has no outage.
"""

import socket
import time

from harness.lab import BOB, Network
from harness.setting import CONTROL
from harness.tcp import dial, echo, echoes, read_to_end, server
from harness.timing import Later, sleep_until
from harness.verdict import fault, held, unsure


def test_new_connection_outlasts_a_short_outage() -> None:
    network = Network()
    connect = network.connect(network.serve(server(echo)))
    old = dial(connect)
    if not echoes(old):
        unsure("the tunnel does not work")
    results = {}

    def call(at):
        start = time.monotonic()
        try:
            with dial(connect) as connection:
                connection.sendall(b"hello")
                connection.shutdown(socket.SHUT_WR)
                result = read_to_end(connection, 50)
        except OSError:
            result = b"", "reset"
        results[at] = None if result == (b"hello", "closed") else f"{result[1]} after {time.monotonic() - start:.1f} s"

    cut = None if CONTROL else network.cut_off(BOB)
    began, calls = time.monotonic(), []
    for at in 0.2, 3, 8, 15:
        sleep_until(began + at)
        calls.append(Later(call, at))
    sleep_until(began + 20)
    if cut:
        network.heal(cut)
    for thread in calls:
        thread.join()
    print(results, connect.errors())
    if not echoes(old, 30):
        fault("even the connection from before the outage did not outlast it")
    if failed := [f"made at {at} s: {how}" for at, how in sorted(results.items()) if how]:
        fault(
            f"expected all to outlast an outage of 20 s, as the older one did; {len(failed)} of 4 did not ({'; '.join(failed)})"
        )
    held("the old connection and all 4 new ones carried their bytes")
