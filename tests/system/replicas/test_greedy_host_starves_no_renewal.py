"""A gateway gets its renewals beside a host that keeps asking for new sets (L6, S11).

Their member's link to its core takes 15 ms each way. Segments live for 16 s. The control has no greedy host.
"""

import os
import socket
import struct
import time

import pytest

from harness.commands import shell
from harness.segments import delimited, isd_as_number, varint
from harness.setting import CONTROL
from harness.slow import lengthen
from harness.spaces import Network, wait_for_paths
from harness.timing import sample, tally
from harness.verdict import fault, held, say

DELAY_S, QUESTIONS = 0.015, 2000


def question(number):
    """For the down segments of a member that does not exist."""
    target = struct.pack("<Q", isd_as_number(f"1-ff00:1:{number:x}"))
    return delimited(1, b"\x08" + varint(number) + b"\x10\x03\x19" + target + b"\x20\x01")


@pytest.mark.long
def test_greedy_host_starves_no_renewal() -> None:
    def flood():
        line = socket.create_connection((a.replicas[0].ip, 30252), source_address=(greedy, 0))
        if not os.fork():
            while line.recv(1 << 20):
                pass
            os._exit(0)
        body = delimited(4, b"".join(question(it + 1) for it in range(QUESTIONS)))
        line.sendall(b"tessa\x02")
        while True:
            line.sendall(struct.pack(">I", len(body)) + body)
            time.sleep(0.05)

    net = Network()
    core = net.member("K", core=True, replicas=1, segment_lifetime_s=16)
    a, b = net.member("A", replicas=1), net.member("B", replicas=1)
    lengthen(net.link(core, a), DELAY_S)
    net.link(core, b)
    net.start()
    wait_for_paths(a, b)
    address = b.receive()
    pay = a.gateway(address, timeout=2)
    greedy = f"10.{a.number}.0.101"
    shell(f"ip addr add {greedy}/24 dev lan{a.number}")
    if not CONTROL and not os.fork():
        flood()
    outcomes = [it["reason"] or it["outcome"] for it in sample(pay, 42)]
    say(f"a new host: {a.send(address)}; the gateway: {pay()['outcome']}; /health at A: {a.replicas[0].health()}")
    if set(outcomes) != {"acknowledged"}:
        fault(f"the running gateway's payments in 42 s: {tally(outcomes)}")
    held(tally(outcomes))
