"""A tunnel's resets at SIGTERM reach the server within 5 s, while 32 uploads fill a line of 1 Mbit/s.

They can get through by chance, so there are five tunnels, one after the other. In the control the connections are idle.
"""

import signal
import time

import pytest

from harness.lab import Network
from harness.setting import CONTROL
from harness.tcp import dial, server
from harness.timing import Later, wait_for
from harness.verdict import fault, held, unsure

COUNT, TURNS = 32, 5


def upload(connection):
    try:
        connection.sendall(b"start")
        while not CONTROL:
            connection.sendall(bytes(8000))
            time.sleep(0.02)
    except OSError:
        pass


@pytest.mark.long
def test_resets_at_a_stop_overtake_data() -> None:
    def stop_under_load(turn):
        received, accepted, ends = [], [], []

        def sink(connection):
            accepted.append(connection)
            try:
                while data := connection.recv(1 << 16):
                    received.append(len(data))
                ends.append(("closed", time.monotonic()))
            except OSError:
                ends.append(("reset", time.monotonic()))

        connect = network.connect(network.serve(server(sink), bind=31100 + turn), bind=31200 + turn)
        connections = [dial(connect) for _ in range(COUNT)]
        if not wait_for(lambda: len(accepted) == COUNT, 15):
            unsure("not all connections reached the server")
        for connection in connections:
            Later(upload, connection)
        time.sleep(6)
        if ends or not received:
            unsure("the uploads did not run")

        began = time.monotonic()
        connect.signal(signal.SIGTERM)
        code = connect.wait()
        print(f"{sum(received)} bytes had arrived; the tunnel exited {code} after {time.monotonic() - began:.1f} s")
        wait_for(lambda: len(ends) == COUNT, 55)
        prompt = sum(how == "reset" and at - began <= 5 for how, at in ends)
        if prompt < COUNT:
            last = (
                f"the last came after {ends[-1][1] - began:.1f} s" if len(ends) == COUNT else "some had none after 55 s"
            )
            fault(
                f"expected {COUNT} resets at the server at once; at stop {turn}, {prompt} came within 5 s, and {last}"
            )
        return ends[-1][1] - began

    network = Network(alice_mbit=1)
    slowest = max(stop_under_load(turn) for turn in range(1, TURNS + 1))
    held(f"at each of {TURNS} stops all {COUNT} connections were reset at the server, within {slowest:.1f} s")
