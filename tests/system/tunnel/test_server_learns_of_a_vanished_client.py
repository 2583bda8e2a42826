"""An idle client's machine restarts without a word. The server must learn of it through a tunnel too.

The control's client resets its connection.
"""

import socket
import time

import pytest

from harness.lab import Network
from harness.setting import CONTROL
from harness.tcp import abort, dial, read_to_end
from harness.verdict import fault, held, unsure

TCP_REPAIR, LIMIT = 19, 75


@pytest.mark.long
def test_server_learns_of_a_vanished_client() -> None:
    network, listener = Network(), socket.create_server(("127.0.0.1", 0))
    client = dial(network.connect(network.serve(listener.getsockname()[1])))
    served = listener.accept()[0]
    client.sendall(b"logon")
    if served.recv(5, socket.MSG_WAITALL) != b"logon":
        unsure("the tunnel does not work")
    time.sleep(0.5)
    if CONTROL:
        abort(client)
    else:
        # In this mode a close sends nothing, so the connection is forgotten as in a power cut.
        client.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR, 1)
        client.close()
    began = time.monotonic()
    end = read_to_end(served, LIMIT)[1]
    (held if end == "reset" else fault)(f"after {time.monotonic() - began:.0f} s the server's connection was {end}")
