"""A's line to its core has a round trip of 40 ms. One host of A asks for many networks that do not exist. It keeps within
its share of open questions, and waits as it is told. After 12 s it closes its connections.

L6: it must not delay a modest host, least of all once it has gone. The replica queues one question for the core for
each set, first come first served, without a limit, and still sends those that nobody waits for.
The control asks as much, for one network.
"""

import collections
import fcntl
import os
import select
import socket
import struct
import threading
import time

from harness import (
    CONTROL,
    Network,
    fault,
    fields,
    held,
    inside,
    isd_as_number,
    must_send,
    say,
    sh,
    varint,
    wait_for_paths,
)

BATCH, CONNECTIONS, SECONDS = 2000, 4, 12


def lengthen(link, seconds):
    """Replaces the link's wire by one that holds each packet for so long."""
    name, ends, queue = f"l{link.number}", [], collections.deque()
    link.ends[0].run(f"ip link del {name}")
    for side, router in enumerate(link.ends):
        ends.append(os.open("/dev/net/tun", os.O_RDWR))
        fcntl.ioctl(ends[-1], 0x400454CA, struct.pack("16sH", name.encode(), 0x1001))
        sh(f"ip link set {name} netns {router.space}")
        router.run(f"ip addr add {link.ip(side)}/30 dev {name}; ip link set {name} up txqueuelen 10000")
    if os.fork():
        return
    while True:
        for end in select.select(ends, [], [], max(0, queue[0][0] - time.monotonic()) if queue else None)[0]:
            queue.append((time.monotonic() + seconds, ends[end == ends[0]], os.read(end, 65536)))
        while queue and queue[0][0] <= time.monotonic():
            os.write(*queue.popleft()[1:])


def nested(number, body):
    return varint(number << 3 | 2) + varint(len(body)) + body


def ask_greedily(replica, first, until):
    with socket.create_connection((replica.ip, 30252)) as connection, connection.makefile("rb") as replies:
        connection.sendall(b"tessa\x02")
        while time.monotonic() < until:
            networks = [ABSENT if CONTROL else first + n for n in range(BATCH)]
            down = [b"\x08" + varint(n + 1) + b"\x10\x03\x19" + struct.pack("<Q", it) for n, it in enumerate(networks)]
            frame = nested(4, b"".join(nested(1, it) for it in down))
            connection.sendall(struct.pack(">I", len(frame)) + frame)
            first, owed, retry_ms = first + BATCH, BATCH, 0
            while owed:
                for answer in fields(inside(replies.read(struct.unpack(">I", replies.read(4))[0]), 4))[2]:
                    busy = fields(inside(answer, 3))
                    owed -= 1 + sum(byte < 128 for byte in b"".join(busy.get(3, [])))
                    retry_ms = max(retry_ms, *busy.get(2, [0]))
            time.sleep(retry_ms / 1000)


ABSENT = isd_as_number("1-ff00:1:0")
net = Network()
core = net.member("K", core=True, replicas=1)
a, b, c = (net.member(name, replicas=1) for name in "ABC")
lengthen(net.link(core, a), 0.02)
net.link(core, b), net.link(core, c)
net.start()
wait_for_paths(a, b), wait_for_paths(b, c)
must_send(a, b.receive())
address, replica = c.receive(), a.replicas[0]

until = time.monotonic() + SECONDS
greedy = [threading.Thread(target=ask_greedily, args=(replica, ABSENT + (n << 24), until)) for n in range(CONNECTIONS)]
for thread in greedy:
    thread.start()
for thread in greedy:
    thread.join()
left, sent = time.monotonic(), replica.metric("tessa_lookup_questions_sent_total")
say(f"the greedy host has gone; /health says {replica.page('health').strip()}")
while (outcome := a.send(address)) != "acknowledged" and time.monotonic() < left + 60:
    say(outcome)
took, sent = time.monotonic() - left, replica.metric("tessa_lookup_questions_sent_total") - sent
text = f"the first payment to C passed {took:.1f} s after the greedy host had gone, and {sent:.0f} more questions"
fault(text) if took > 5 else held(text)
