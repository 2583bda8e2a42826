"""Connections past a replica's limit keep no new host out.

One machine holds 10,000 connections that have each asked one question, and connects again when one is closed. S12: the
largest holder loses its own, and others get in. A new host waits behind the 1,800 that were closed, and gives up after
2 s. So a replica that has a quarter of a core must let in 1,000 a second. The control holds 8,000, and itself closes
and opens again 1,000 a second.
"""

import os
import select
import socket
import struct
import time
from itertools import count
from pathlib import Path

from harness.setting import CONTROL
from harness.verdict import fault, held, say
from replicas.greedy import with_a_greedy_machine

CONNECTIONS = 8_000 if CONTROL else 10_000
# A lookup message with one question, for the up segments.
QUESTION = b"tessa\x02" + struct.pack(">I", 8) + b"\x22\x06\x0a\x04\x08\x01\x10\x01"


def test_connections_past_the_limit_keep_no_host_out() -> None:
    def hold():
        poll, lines, began = select.epoll(), {}, time.monotonic()

        def connect():
            line = socket.socket()
            line.setblocking(False)
            line.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            line.bind((greedy, 0))
            line.connect_ex((replica.ip, 30252))
            lines[line.fileno()] = line
            poll.register(line, select.EPOLLOUT)

        def serve(number, event):
            try:
                if event == select.EPOLLOUT:
                    poll.modify(number, select.EPOLLIN)
                    return lines[number].send(QUESTION)
                return lines[number].recv(1 << 16)
            except OSError:
                return False

        for step in count():
            while time.monotonic() < began + step / 1000:
                for number, event in poll.poll(0.001):
                    if not serve(number, event):
                        lines.pop(number).close()
                        connect()
            if step < CONNECTIONS:
                connect()
            elif CONTROL:
                lines.pop(next(iter(lines))).close()
                connect()

    def processor_seconds():
        ticks = Path(f"/proc/{replica.process.pid}/stat").read_text().split()[13:15]
        return sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK")

    def connections_made():
        names, counts = (it.split() for it in replica.run("cat /proc/net/snmp").splitlines() if it.startswith("Tcp"))
        return int(counts[names.index("PassiveOpens")])

    a, b, greedy = with_a_greedy_machine()
    address, replica = b.receive(), a.replicas[0]
    if not os.fork():
        hold()
    time.sleep(15)
    began, used = time.monotonic(), processor_seconds()
    outcomes = [a.send(address) for _ in range(3)]
    share = (processor_seconds() - used) / (time.monotonic() - began)
    say(f"the replica used {share:.0%} of a core; its port: {' '.join(replica.run('ss -Hltn sport = 30252').split())}")
    if set(outcomes) != {"acknowledged"}:
        fault(f"hosts that started beside the greedy one: {outcomes}")
    made, used = connections_made(), processor_seconds()
    time.sleep(4)
    made, used = connections_made() - made, processor_seconds() - used
    if not CONTROL and made < 4_000 * used:
        fault(f"the replica let in {made} connections in {used:.2f} s of processor time")
    held(f"hosts that started beside the greedy one paid; {made} connections took the replica {used:.2f} s")
