"""A large answer arrives over a thin line.

A's only line carries 64 kbit/s. The answer for B, which has many links, takes a few seconds to cross it. L6: a lookup
that is retried as told must be answered. It gets 40 s here, over ten times what the line needs. The control has a line
of 10 Mbit/s.
"""

import time

from harness.segments import ANY_CORE
from harness.setting import CONTROL
from harness.spaces import Network, must_send, wait_for_paths, wait_for_segments
from harness.verdict import fault, held, say

KBIT = 10_000 if CONTROL else 64


def test_large_answer_crosses_a_thin_line() -> None:
    net = Network()
    cores = [net.member(f"K{n}", core=True, replicas=1) for n in (1, 2, 3)]
    a, middle, b, c = (net.member(name, replicas=1) for name in "AMBC")
    line = net.link(cores[0], a)
    net.link(cores[0], c)
    net.link(cores[0], cores[1]), net.link(cores[0], cores[2]), net.link(cores[1], cores[2])
    for core in cores:
        net.link(core, middle), net.link(core, middle)
    for _ in range(6):
        net.link(middle, b)
    net.start()
    address = c.receive()
    size = wait_for_segments(cores[0].replicas[0], ANY_CORE, b, 32).size
    wait_for_paths(a, c)
    time.sleep(3)
    for router in line.ends:
        router.run(f"tc qdisc add dev l{line.number} root tbf rate {KBIT}kbit burst 4k latency 200ms")
    must_send(a, address)
    say(f"a small lookup over the line: {a.replicas[0].ask_patiently(ANY_CORE, c, fresh=True)}")
    say(f"the answer for B has {size} bytes, {size * 8 / KBIT / 1000:.1f} s of the line")

    began, carried = time.monotonic(), a.routers[0].metric("tessa_link_bytes_in_total")
    answer = a.replicas[0].ask_patiently(ANY_CORE, b, seconds=40)
    took, carried = time.monotonic() - began, a.routers[0].metric("tessa_link_bytes_in_total") - carried
    say(f"after {took:.1f} s and {carried:.0f} bytes: {answer}; links down: {a.replicas[0].status()['links_down']}")
    if len(answer.segments) < 32:
        fault(
            f"expected the {size} bytes after about {size * 8 / KBIT / 1000:.0f} s; after {took:.0f} s and {carried:.0f} "
            f"bytes on the line it is {answer}"
        )
    held(f"the answer of {size} bytes came in {took:.1f} s")
