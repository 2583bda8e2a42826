"""CLI-25: both programs have closed their sending halves, and the client stalls before it reads the answer.

A stalled reader slows only its writer (C5). But the tunnel closed its socket with the answer's rest still in it, and Linux
gives such an orphan up once its probes are as far apart as they get, after about 340 s. Where the kernel lets us bring
the probes closer together, that takes seconds. The control connects straight to the server.
"""

import socket
import time
from pathlib import Path
from types import SimpleNamespace

from harness import CONTROL, Network, dial, fault, held, read_to_end, server

SIZE, STALL = 1_000_000, 400
if (longest_gap := Path("/proc/sys/net/ipv4/tcp_rto_max_ms")).exists():
    longest_gap.write_text("1000")
    STALL = 15


def answer(connection):
    connection.sendall(bytes(SIZE))
    connection.shutdown(socket.SHUT_WR)
    time.sleep(STALL + 30)


port, network = server(answer), Network()
with dial(SimpleNamespace(port=port) if CONTROL else network.connect(network.serve(port))) as client:
    client.shutdown(socket.SHUT_WR)
    time.sleep(STALL)
    data, how = read_to_end(client, 20)
if (len(data), how) != (SIZE, "closed"):
    fault(f"after a stall of {STALL} s, {len(data)} of {SIZE} bytes came, and the connection was {how}")
held(f"after a stall of {STALL} s the answer came whole")
