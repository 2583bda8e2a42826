"""A slow reader of what came before a reset holds up no other connection.

A client uploads over a line of 20 Mbit/s. After 2 s the server writes 400 KB and resets the connection, and the client
reads that at 10 KB/s. Another connection must still be echoed. Control: the client reads it at once.
"""

import select
import socket
import time
from contextlib import suppress
from threading import Event

from harness.lab import Network
from harness.setting import CONTROL
from harness.tcp import abort, dial, echo, echoes, server, unacknowledged
from harness.timing import Later
from harness.verdict import judge, need

WAS_RESET = Event()


def refuse_or_echo(connection):
    if connection.recv(1, socket.MSG_PEEK) != b"\0":
        return echo(connection)
    refusing = Later(lambda: time.sleep(2) or connection.sendall(bytes(400_000)))
    while refusing.is_alive() or unacknowledged(connection):
        if select.select([connection], [], [], 0.01)[0]:
            connection.recv(1 << 20)
    abort(connection)
    WAS_RESET.set()


def upload(connection):
    with suppress(OSError):
        while True:
            connection.sendall(bytes(1 << 16))


def read(connection):
    with suppress(OSError):
        while connection.recv(1000):
            time.sleep(0 if CONTROL else 0.1)


def test_slow_reader_of_a_refusal_stalls_no_other_connection() -> None:
    network = Network(alice_mbit=20)
    tunnel = network.connect(network.serve(server(refuse_or_echo)))
    other, client = dial(tunnel), dial(tunnel)
    need(echoes(other), "the tunnel does not work")
    Later(upload, client)
    Later(read, client)
    need(WAS_RESET.wait(30), "the server did not reset the connection")
    time.sleep(3)
    began, was_echoed = time.monotonic(), echoes(other, 60)
    took = time.monotonic() - began
    judge(
        took > 10 or not was_echoed,
        f"the other connection's echo {'came' if was_echoed else 'failed'} after {took:.1f} s",
    )
