"""What a server wrote before it reset a new connection reaches the client, also if a packet is lost.

The server greets each of 100 connections with a refusal, and resets it 20 ms later. A fifth of the packets to the
connecting end are lost. Control: none is.
"""

import time
from collections import Counter

from harness.lab import Network
from harness.setting import CONTROL
from harness.tcp import abort, dial, read_to_end, server
from harness.verdict import judge

GREETING = b"421 too many connections"


def refuse(connection):
    connection.sendall(GREETING)
    time.sleep(0.02)
    abort(connection)


def test_greeting_before_a_reset_outlasts_a_lost_packet() -> None:
    network = Network()
    tunnel = network.connect(network.serve(server(refuse)), bind=31200)
    if not CONTROL:
        network.drop("udp dport 31200 numgen random mod 5 == 0")
    ends = Counter(read_to_end(dial(tunnel), 30) for _ in range(100))
    judge(set(ends) != {(GREETING, "reset")}, f"the clients got {dict(ends)}")
