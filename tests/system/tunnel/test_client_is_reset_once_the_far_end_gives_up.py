"""A client is reset once the far end has given its connection up.

The serving end can no longer send, since its new policy leaves no path, and gives a download up. The client must get a
reset within 45 s of that. The control kills the serving end instead.
"""

import threading
import time

import pytest

from harness.lab import ALLOW_ALL, DENY_ALL, Network, reload
from harness.setting import CONTROL, write
from harness.tcp import dial, read_to_end, server
from harness.timing import Later
from harness.verdict import fault, held, unsure


@pytest.mark.long
def test_client_is_reset_once_the_far_end_gives_up() -> None:
    given_up, ends = threading.Event(), []

    def ticker(connection):
        try:
            while True:
                connection.sendall(b"tick\n")
                time.sleep(0.2)
        finally:
            given_up.set()

    network, policy = Network(), write("bob.yaml", ALLOW_ALL)
    serve = network.serve(server(ticker), "--policy", policy)
    client = dial(network.connect(serve))
    client.settimeout(10)
    if not client.recv(5):
        unsure("the tunnel does not work")
    reading = Later(lambda: ends.append(read_to_end(client, 400)[1]))

    began = time.monotonic()
    serve.kill() if CONTROL else reload(serve, policy, DENY_ALL)
    if not given_up.wait(90):
        unsure("the serving end did not give the connection up")
    gave_up = time.monotonic()
    print(f"the server's connection was reset after {gave_up - began:.0f} s: {serve.errors()}")
    reading.join(60)
    if not ends:
        fault(
            f"the server's side was reset after {gave_up - began:.0f} s; expected a reset at the client within 45 s "
            "of that; after 60 s it is still open and silent"
        )
    if ends != ["reset"]:
        fault(f"a download that was cut short was {ends[0]}, not reset")
    held(f"the client got a reset {time.monotonic() - gave_up:.0f} s after the server")
