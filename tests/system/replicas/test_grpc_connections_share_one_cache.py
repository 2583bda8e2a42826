"""A replica's cache stays within 128 MiB however many gRPC connections ask, and a burst's memory is back in 2 minutes
(O8).

2,000 stock clients, a quarter of what a replica admits, each look up four members once, and stay connected. The four
answers are 76 KB together. The connections' own memory is measured first and not counted. The control asks for the
small up set instead.
"""

import socket
import struct
import time
from pathlib import Path

from harness.process import allow_many_files
from harness.segments import ANY_CORE, SEGMENTS, http2_frame, isd_as_number, varint
from harness.setting import CONTROL
from harness.spaces import Network, wait_for_segments
from harness.timing import wait_for
from harness.verdict import fault, held, say

CLIENTS, LIMIT_MIB = 2000, 128
DATA, HEADERS, SETTINGS, WINDOW_UPDATE = 0, 1, 4, 8
POST = b"\x83\x86\x04" + bytes([len(SEGMENTS)]) + SEGMENTS.encode() + b"\x01\x01x"


class Client:
    """As little of HTTP/2 as it takes, since so many channels of the gRPC library would need gigabytes."""

    def __init__(self, replica):
        self.socket, self.stream = socket.create_connection((replica.ip, 30252)), -1
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        window = http2_frame(WINDOW_UPDATE, 0, 0, struct.pack(">I", 1 << 24))
        self.socket.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + http2_frame(SETTINGS, 0, 0) + window)

    def ask(self, first, last):
        self.stream += 2
        body = b"\x08" + varint(isd_as_number(first)) + b"\x10" + varint(isd_as_number(last))
        request = http2_frame(DATA, 1, self.stream, struct.pack(">BI", 0, len(body)) + body)
        self.socket.sendall(http2_frame(HEADERS, 4, self.stream, POST) + request)
        while True:
            head = self.socket.recv(9, socket.MSG_WAITALL)
            if length := int.from_bytes(head[:3], "big"):
                self.socket.recv(length, socket.MSG_WAITALL)
            if head[3] == SETTINGS and not head[4]:
                self.socket.sendall(http2_frame(SETTINGS, 1, 0))
            if head[3] == HEADERS and head[4] & 1:
                return


def resident_mib(node):
    return int(Path(f"/proc/{node.process.pid}/status").read_text().split("VmRSS:")[1].split()[0]) // 1024


def test_grpc_connections_share_one_cache() -> None:
    allow_many_files()
    net = Network()
    core = net.member("K", core=True, replicas=1)
    carrier, a, *destinations = (net.member(name, replicas=1) for name in "MABCDE")
    net.link(core, a)
    for _ in range(6):
        net.link(core, carrier)
        for it in destinations:
            net.link(carrier, it)
    net.start()
    replica = a.replicas[0]
    size = sum(wait_for_segments(replica, ANY_CORE, it, 32).size for it in destinations)

    clients = []
    for _ in range(CLIENTS):
        clients.append(Client(replica))
        clients[-1].ask(a.isd_as, ANY_CORE)
    before = resident_mib(replica)
    for client in clients:
        for it in destinations:
            client.ask(*((a.isd_as, ANY_CORE) if CONTROL else (ANY_CORE, it.isd_as)))
    began = time.monotonic()
    say(f"{before} MiB with the clients connected, {resident_mib(replica)} MiB after their lookups")
    if not wait_for(lambda: resident_mib(replica) - before <= LIMIT_MIB, 121, gap=0.1):
        fault(
            f"{time.monotonic() - began:.0f} s after the last lookup the replica still holds "
            f"{resident_mib(replica) - before} MiB more, for answers of {size // 1000} KB; "
            f"tessa_lookup_cached_bytes is {replica.metric('tessa_lookup_cached_bytes'):.0f}"
        )
    held(f"the lookups left {resident_mib(replica) - before} MiB")
