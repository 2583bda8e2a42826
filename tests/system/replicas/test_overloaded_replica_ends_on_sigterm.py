"""A core's replica gets SIGTERM while 1,000 hosts keep it overloaded with lookups and a write to its disk is under way.
Syncs take 0.3 s and segments live 15 s here, so that there is such a write. It is tried up to five times.

It must end, at the latest 8 s after the load has. Control: the hosts are connected, and ask nothing.
"""

import os
import resource
import signal
import socket
import struct
import time
from contextlib import suppress

from harness.disks import slow_down
from harness.segments import isd_as_number, varint
from harness.setting import CONTROL
from harness.spaces import Network, wait_for_paths
from harness.timing import wait_for
from harness.verdict import fault, held, say

HOSTS = 1000


def test_overloaded_replica_ends_on_sigterm() -> None:
    def field(number, data):
        return varint(number << 3 | 2) + varint(len(data)) + data

    def question(number):
        target = struct.pack("<Q", isd_as_number(a.isd_as))
        body = field(4, field(1, b"\x08" + varint(number) + b"\x10\x03\x19" + target + b"\x20\x01"))
        return struct.pack(">I", len(body)) + body

    def hosts():
        lines = [socket.create_connection((replica.ip, 30252)) for _ in range(HOSTS)]
        burst = b"" if CONTROL else b"".join(question(it + 1) for it in range(100))
        for line in lines:
            line.sendall(b"tessa\x02")
        while True:
            for line in lines:
                line.sendall(burst)
                with suppress(BlockingIOError):
                    line.recv(1 << 20, socket.MSG_DONTWAIT)

    def is_syncing():
        """strace holds the thread in the call."""
        return any((it.name, it.state) == ("disk", "t") for it in replica.threads())

    resource.setrlimit(resource.RLIMIT_NOFILE, (20000, 20000))
    net = Network()
    core = net.member("K", core=True, segment_lifetime_s=15)
    a, b = net.member("A", replicas=1), net.member("B", replicas=1)
    net.link(core, a), net.link(core, b)
    net.start()
    wait_for_paths(a, b)
    replica = core.replicas[1]
    for turn in range(1, 6):
        if not (load := os.fork()):
            with suppress(OSError):
                hosts()
            os._exit(0)
        time.sleep(1)
        tracer = slow_down(replica.process.pid, "fdatasync", 0.3)
        wait_for(is_syncing, 30, "a write", gap=0.005)
        replica.signal("TERM")
        wait_for(lambda: not replica.is_running(), 3)
        os.kill(load, signal.SIGKILL)
        tracer.terminate()
        if not wait_for(lambda: not replica.is_running(), 8):
            fault(
                f"at try {turn} the replica still runs 11 s after SIGTERM, idle; /health: {replica.health() or 'no reply'}"
            )
        say("it ended")
        replica.start()
        wait_for(replica.is_ok, 10, "a restart")
    held("it ended each time")
