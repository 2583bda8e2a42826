"""800 hosts each send a whole frame of 500 KB and the first 2 bytes of the next.

Hosts' unfinished frames should count towards 64 MiB. But the replica counts the 2 bytes, and keeps the whole buffer.
Control: they send the whole frame alone.
"""

import re
import socket
import struct
import time
from pathlib import Path

from harness import CONTROL, Network, fault, held, wait_for_paths

from rig.commands import run
from rig.segments import varint

net = Network()
core, member = net.member("K", core=True, replicas=1), net.member("A", replicas=1)
net.link(core, member)
net.start()
wait_for_paths(member, core)
replica = member.replicas[0]
status = Path("/proc", run("ip", "netns", "pids", replica.space).split()[0], "status")


def megabytes() -> int:
    return int(re.findall(r"VmRSS:\s*(\d+)", status.read_text())[0]) // 1024


def field(number: int, value: bytes) -> bytes:
    return varint(number << 3 | 2) + varint(len(value)) + value


# A question for up segments, padded with a field that nobody knows.
body = field(4, field(1, b"\x08\x01\x10\x01" + field(99, bytes(500_000))))
data = b"tessa\x02" + struct.pack(">I", len(body)) + body + (b"" if CONTROL else b"\0\0")
before, hosts = megabytes(), []
for _ in range(800):
    hosts.append(socket.create_connection((replica.ip, 30252), 10))
    hosts[-1].sendall(data)
time.sleep(5)
grown = megabytes() - before
(fault if grown > 200 else held)(f"the replica grew by {grown} MB, and its health is: {replica.health().strip()}")
