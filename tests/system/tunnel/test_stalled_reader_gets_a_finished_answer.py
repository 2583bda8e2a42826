"""A client that stalls after both programs have closed their sending halves still gets the whole answer (C5).

Linux gives up a closed socket with unsent data once its probes are as far apart as they get, after about 340 s. Where
the kernel lets us bring the probes closer together, that takes seconds. The control connects straight to the server.
"""

import socket
import time
from pathlib import Path
from types import SimpleNamespace

from harness.lab import Network
from harness.setting import CONTROL
from harness.tcp import dial, read_to_end, server
from harness.verdict import fault, held


def test_stalled_reader_gets_a_finished_answer() -> None:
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
