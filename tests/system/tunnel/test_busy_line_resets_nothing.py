"""A busy line resets no connection.

128 uploads share a line of 2 Mbit/s for 80 s, beside 16 idle connections. Nothing fails. They may be slow, but none may
be reset. The control has 2 uploads.
"""

import socket
import time

import pytest

from harness.lab import Network
from harness.setting import CONTROL
from harness.tcp import dial, server, was_reset
from harness.timing import Later, wait_for
from harness.verdict import fault, held, unsure

UPLOADS, IDLE, SECONDS = 2 if CONTROL else 128, 16, 80


@pytest.mark.long
def test_busy_line_resets_nothing() -> None:
    received, accepted = [0], []

    def sink(connection):
        accepted.append(connection)
        while data := connection.recv(1 << 16):
            received[0] += len(data)

    def upload(connection):
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 18)
        try:
            while True:
                connection.sendall(bytes(1 << 16))
        except OSError:
            failed.add(connection)

    network = Network(alice_mbit=2)
    serve = network.serve(server(sink))
    connect = network.connect(serve)
    connections, failed = [dial(connect) for _ in range(UPLOADS + IDLE)], set()
    if not wait_for(lambda: len(accepted) == len(connections), 15):
        unsure("not all connections reached the server")
    for connection in connections[:UPLOADS]:
        Later(upload, connection)

    began, first = time.monotonic(), None
    while time.monotonic() < began + SECONDS:
        time.sleep(1)
        failed.update(it for it in connections if was_reset(it))
        if failed and not first:
            first = time.monotonic() - began
    mbit = received[0] * 8 / SECONDS / 1e6
    print(connect.errors(), serve.errors())
    if failed:
        idle = len(failed.intersection(connections[UPLOADS:]))
        fault(
            f"expected no reset on a sound line that carried {mbit:.1f} Mbit/s; {len(failed) - idle} of {UPLOADS} uploads and "
            f"{idle} of {IDLE} idle connections were reset, the first after {first:.0f} s"
        )
    if mbit < 0.3:
        unsure(f"the line carried only {mbit:.1f} Mbit/s")
    held(f"no reset in {SECONDS} s, at {mbit:.1f} Mbit/s")
