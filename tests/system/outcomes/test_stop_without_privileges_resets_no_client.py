"""Clients keep connecting while a gateway with no capabilities stops, as under its unit. Each is answered or refused.

The clients' last packet of the handshake takes 50 ms, as from another site. Control: the gateway keeps its capabilities.
"""

import http.client
import socket
import time

from harness.firewall import nft
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL, TESSA, TESSA_AS_ROOT
from harness.timing import Later, tally
from harness.verdict import judge, need

STOPS, GAP_S, DELAY_S = 3, 0.01, 0.05


def call(port: int) -> str:
    with socket.socket() as connection:
        connection.settimeout(10)
        try:
            connection.connect(("127.0.0.1", port))
        except ConnectionRefusedError:
            return "refused"
        try:
            time.sleep(DELAY_S)
            connection.sendall(b"GET /v1/log HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n")
            http.client.HTTPResponse(connection).begin()
        except OSError:
            return "reset"
        return "answered"


def test_stop_without_privileges_resets_no_client() -> None:
    start_network()
    alice, calls, took = Gateway("alice", program=TESSA_AS_ROOT if CONTROL else TESSA, start=False), [], []
    # A bare acknowledgement is dropped, so the handshake ends only with the request.
    rule = f"tcp dport {alice.port} tcp flags == ack meta length <= 52 drop"
    nft(f"table ip far {{ chain c {{ type filter hook input priority 0; {rule}; }}; }}")
    for _ in range(STOPS):
        alice.start()
        stopping = Later(lambda: time.sleep(0.5) or (time.monotonic(), alice.stop(), time.monotonic()))
        while stopping.is_alive():
            calls.append(Later(call, alice.port))
            time.sleep(GAP_S)
        took.append(round(stopping.result()[2] - stopping.result()[0], 1))
        ends = [it.result() for it in calls]
    need("answered" in ends, "no client was answered")
    judge("reset" in ends, f"{tally(ends)} over {STOPS} stops, which took {took} s")
