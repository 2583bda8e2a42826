"""Unread gRPC replies stay within a replica's bound on memory.

600 gRPC clients each make 256 whole calls for up segments, and give no window for the replies. What waits for hosts and
gRPC clients is bounded by 64 MiB. A reply that many calls share counts once, so the calls that hold it must count too.
Control: each makes one call. With WINDOW=65535, the replies can leave.
"""

import os
import re
import socket
import struct
import time
from pathlib import Path

from harness.commands import run
from harness.segments import ANY_CORE, SEGMENTS, http2_frame, isd_as_number, varint
from harness.setting import CONTROL
from harness.spaces import Network, wait_for_paths
from harness.verdict import fault, held


def test_unread_grpc_replies_stay_within_the_memory_bound() -> None:
    net = Network()
    core, member = net.member("K", core=True, replicas=1), net.member("A", replicas=1)
    net.link(core, member)
    net.start()
    wait_for_paths(member, core)
    replica = member.replicas[0]
    status = Path("/proc", run("ip", "netns", "pids", replica.space).split()[0], "status")

    def megabytes() -> int:
        return int(re.findall(r"VmRSS:\s*(\d+)", status.read_text())[0]) // 1024

    names = {
        ":method": "POST",
        ":scheme": "http",
        ":path": SEGMENTS,
        ":authority": "a",
        "content-type": "application/grpc",
    }
    head = b"".join(b"\0" + b"".join(bytes([len(it)]) + it.encode() for it in pair) for pair in names.items())
    ask = b"\x08" + varint(isd_as_number(member.isd_as)) + b"\x10" + varint(isd_as_number(ANY_CORE))
    window = struct.pack(">HI", 4, int(os.environ.get("WINDOW", 0)))
    data = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + http2_frame(4, 0, 0, window) + http2_frame(4, 1, 0, b"")
    data += http2_frame(8, 0, 0, struct.pack(">I", 1 << 20))
    for stream in range(1, 2 if CONTROL else 512, 2):
        data += http2_frame(1, 4, stream, head) + http2_frame(0, 1, stream, struct.pack(">BI", 0, len(ask)) + ask)
    before, clients = megabytes(), []
    for _ in range(600):
        clients.append(socket.create_connection((replica.ip, 30252), 10))
        clients[-1].sendall(data)
        time.sleep(0.01)
    time.sleep(12)
    grown = megabytes() - before
    (fault if grown > 200 else held)(f"the replica grew by {grown} MB, and its health is: {replica.health().strip()}")
