"""A host behind NAT, 60 ms from its member's two routers, pays a host of that member 20 times a second. One router dies.

Every payment must be acknowledged within 1 s. Control: the host is 30 ms away.
"""

import fcntl
import os
import queue
import struct
import time

import pytest

from harness.commands import ip, shell
from harness.library import Flow
from harness.machines import Network
from harness.nat import Nat
from harness.setting import CONTROL
from harness.timing import Later, sleep_until
from harness.verdict import judge

from .hosts import AliasHost

TUNSETIFF, TUN_WITHOUT_HEADER = 0x400454CA, 0x1001


def lengthen_line(nat: Nat, seconds: float) -> None:
    """Holds back each packet that leaves the inside machine."""
    with nat.inside():
        tun = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(tun, TUNSETIFF, struct.pack("16sH22x", b"line", TUN_WITHOUT_HEADER))
        shell("cd /proc/sys/net/ipv4; echo 1 | tee ip_forward conf/line/accept_local; echo 0 | tee conf/*/rp_filter")
        ip(
            "link set line up",
            "route add default via 192.168.0.1 table 100",
            "rule add iif line table 100",
            "route replace default dev line src 192.168.0.2",
        )
    held = queue.SimpleQueue[tuple[float, bytes]]()

    def take() -> None:
        while packet := os.read(tun, 65536):
            held.put((time.monotonic() + seconds, packet))

    def give() -> None:
        for due, packet in iter(held.get, None):
            sleep_until(due)
            os.write(tun, packet)

    Later(take), Later(give)


@pytest.mark.long
def test_distant_branch_leaves_a_dead_router() -> None:
    net, nat = Network(), Nat(memory=30)
    house, bank = net.member("house"), net.member("bank", routers=2)
    for router in range(2):
        net.link(house, bank, (0, router))
    net.enrol().start()
    lengthen_line(nat, 0.03 if CONTROL else 0.06)
    centre, branch = bank.host(), AliasHost(bank, nat).start()
    branch.first_payment(centre)
    flow = Flow(branch, centre, rate=20)
    for router in bank.routers:
        time.sleep(2)
        router.kill()
        time.sleep(8)
        router.start()
        net.settle()
    outcomes, late = flow.stop(), sum(branch.ends[it][1] > 1 for it in flow.numbers)
    words = f"the payments ended as {dict(outcomes)}; {late} took over 1 s, and the slowest {flow.slowest():.2f} s"
    judge(set(outcomes) != {"acknowledged"} or late, words, words)
