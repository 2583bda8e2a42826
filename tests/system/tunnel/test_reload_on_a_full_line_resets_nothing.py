"""A tunnel whose connections fill a line of 1 Mbit/s both ways keeps them through nine reloads of its policy.

Each new policy forbids only a network that does not exist. Control: the same SIGHUPs find it unchanged.
"""

import time
from contextlib import suppress
from threading import Thread

import pytest

from harness.lab import ALLOW_ALL, Network, avoiding, reload
from harness.setting import CONTROL, write
from harness.tcp import dial, echo, echoes, server
from harness.timing import comes_true
from harness.verdict import fault, held, need, unsure

COUNT, MBIT = 32, 1


def upload(connection):
    with suppress(OSError):
        while True:
            connection.sendall(bytes(64000))


def download(connection, ends):
    with suppress(OSError):
        while connection.recv(1 << 16):
            pass
    ends.append(connection)


@pytest.mark.long
def test_reload_on_a_full_line_resets_nothing() -> None:
    network, reloads = Network(alice_mbit=MBIT), 0
    for turn in range(3):
        ends, policy = [], write(f"alice-{turn}.yaml", ALLOW_ALL)
        serve = network.serve(server(echo), bind=31100 + turn)
        connect = network.connect(serve, "--policy", policy, bind=31200 + turn)
        connections = [dial(connect) for _ in range(COUNT)]
        if not all(map(echoes, connections)):
            unsure("the tunnel does not work")
        for connection in connections:
            connection.settimeout(None)
            Thread(target=upload, args=(connection,), daemon=True).start()
            Thread(target=download, args=(connection, ends), daemon=True).start()
        time.sleep(5)
        if ends:
            unsure("a connection ended before any reload")
        for _ in range(3):
            reloads += 1
            reload(connect, policy, ALLOW_ALL if CONTROL else avoiding(f"1-ff00:0:99{reloads}"))
            if comes_true(4, lambda ends=ends: ends):
                time.sleep(1)
                need("cannot be told" in str(connect.errors()), f"another cause: {connect.errors()}")
                fault(f"reload {reloads} reset {len(ends)} of {COUNT} connections: {connect.errors()}")
        connect.kill()
        serve.kill()
    held(f"{COUNT} connections outlasted {reloads} reloads on a full line")
