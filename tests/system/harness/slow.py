"""Long lines, and processes that keep stalling."""

import fcntl
import os
import select
import struct
import time
from collections import deque

from .commands import shell
from .spaces import Link, Node
from .timing import Later

TUNSETIFF, TUN_WITHOUT_HEADER = 0x400454CA, 0x1001


def lengthen(link: Link, delay_s: float) -> None:
    """Puts a relay that delays each packet in place of the link's veth pair."""
    name, ends = f"l{link.number}", []
    packets: deque[tuple[float, int, bytes]] = deque()
    link.ends[0].run(f"ip link del {name}")
    for side, router in enumerate(link.ends):
        ends.append(os.open("/dev/net/tun", os.O_RDWR))
        fcntl.ioctl(ends[-1], TUNSETIFF, struct.pack("16sH", name.encode(), TUN_WITHOUT_HEADER))
        shell(f"ip link set {name} netns {router.space}")
        router.run(f"ip addr add {link.ip(side)}/30 dev {name}; ip link set {name} up txqueuelen 10000")
    if os.fork():
        return
    while True:
        for end in select.select(ends, [], [], max(0, packets[0][0] - time.monotonic()) if packets else None)[0]:
            packets.append((time.monotonic() + delay_s, ends[end == ends[0]], os.read(end, 65536)))
        while packets and packets[0][0] <= time.monotonic():
            _, end, packet = packets.popleft()
            os.write(end, packet)


def stutter(node: Node, stopped_s: float, running_s: float) -> None:
    """Pauses it again and again, until the test ends."""

    def repeat() -> None:
        while True:
            node.signal("STOP")
            time.sleep(stopped_s)
            node.signal("CONT")
            time.sleep(running_s)

    Later(repeat)
