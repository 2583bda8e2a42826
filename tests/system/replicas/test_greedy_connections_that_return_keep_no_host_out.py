"""A host that starts beside a greedy machine gets its paths within 5 s.

That machine asks on 2,000 connections, reads nothing, and connects again when it is closed. In the control the closed
ones stay away.
"""

import os
import select
import socket
import struct
import time

from harness.segments import delimited, isd_as_number, varint
from harness.setting import CONTROL
from harness.verdict import fault, held, say
from replicas.greedy import with_a_greedy_machine

CONNECTIONS, QUESTIONS = 2000, 600


def frame(questions):
    body = delimited(4, b"".join(delimited(1, it) for it in questions))
    return struct.pack(">I", len(body)) + body


def test_greedy_connections_that_return_keep_no_host_out() -> None:
    def question(number):
        """For the segments that lead down to B."""
        target = struct.pack("<Q", isd_as_number(b.isd_as))
        return b"\x08" + varint(number) + b"\x10\x03\x19" + target + b"\x20\x01\x38" + varint(300_000)

    def flood():
        poll, lines, questions = select.epoll(), {}, frame(question(it + 1) for it in range(QUESTIONS))

        def connect():
            line = socket.socket()
            line.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 16384)
            line.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
            line.setblocking(False)
            line.bind((greedy, 0))
            line.connect_ex((a.replicas[0].ip, 30252))
            lines[line.fileno()] = [line, b"tessa\x02" + frame([])]
            poll.register(line, select.EPOLLOUT)

        for _ in range(CONNECTIONS):
            connect()
        while True:
            for number, _ in poll.poll():
                line, rest = lines[number]
                try:
                    lines[number][1] = rest[line.send(rest) :] or questions
                except BlockingIOError:
                    pass
                except OSError:
                    line.close()
                    if not CONTROL:
                        connect()

    a, b, greedy = with_a_greedy_machine()
    if not os.fork():
        flood()
    time.sleep(15)
    waits = []
    for _ in range(3):
        began = time.monotonic()
        paths = a.paths(b)
        waits.append(round(time.monotonic() - began, 1))
        say(f"{paths} after {waits[-1]} s")
    if max(waits) > 5:
        fault(f"hosts that started beside the greedy one waited {waits} s for their paths")
    held(f"hosts that started beside the greedy one had their paths after {waits} s")
