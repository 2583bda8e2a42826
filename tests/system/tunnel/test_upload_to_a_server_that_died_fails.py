"""An upload that was cut short ends in a reset.

A server reads the first 200 kB of 15 MB and closes, as a process that dies does. The client writes all, half-closes and
waits for the server's close. The line has 10 Mbit/s and a round trip of about 100 ms. Control: the upload has 60 MB.
"""

import socket
import time

from harness.lab import NORTH, SOUTH, Network
from harness.setting import CONTROL
from harness.tcp import dial, server
from harness.verdict import judge

SIZE = 60_000_000 if CONTROL else 15_000_000


def test_upload_to_a_server_that_died_fails() -> None:
    def take(connection):
        got = 0
        while got < 200_000:
            got += len(connection.recv(1 << 20))
        taken.append(got)
        connection.close()

    def upload(connection):
        with connection:
            connection.settimeout(30)
            try:
                connection.sendall(bytes(SIZE))
                connection.shutdown(socket.SHUT_WR)
                connection.recv(1)
                time.sleep(1)
                return "late reset" if connection.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR) else "success"
            except OSError as error:
                return type(error).__name__

    network, taken = Network(10), []
    for core in NORTH, SOUTH:
        network.degrade(f"{core}#2", "delay_ms: 45", hostile=False)
    time.sleep(2)
    tunnel = network.connect(network.serve(port := server(take)))
    plain = [upload(socket.create_connection(("127.0.0.1", port))) for _ in range(8)]
    taken.clear()
    ends = [upload(dial(tunnel)) for _ in range(8)]
    judge(
        "success" in ends,
        f"of {SIZE} bytes the server read {taken}; the client saw {ends}; without a tunnel {set(plain)}",
    )
