"""A carrier that drops packets gains 200 ms at most by claiming a queue, also from a slow flow (F3).

north drops every fourth packet of 5 payments a second, and answers each with an unsigned notice of a queue.
From 3 s on, no payment may cross it. Control: it drops as many, and sends no notice.
"""

from itertools import count

from harness.setting import CONTROL
from harness.verdict import judge

from .carrier import DATA, Carrier, Packet, crosses_north
from .test_false_notices_hold_no_flow_on_a_lossy_carrier import router_is_busy

RATE = 5


def test_claimed_queue_holds_no_slow_flow() -> None:
    def passes(packet: Packet) -> bool:
        if packet.kind == DATA and not CONTROL:
            carrier.send_back(router_is_busy(packet))
        return packet.kind != DATA or next(numbers) % 4 > 0

    carrier, numbers = Carrier(), count()
    carrier.outward = passes
    crossed = [n / RATE for n, it in enumerate(carrier.pay(20, RATE)) if crosses_north(it)]
    last = max(crossed, default=0)
    judge(last >= 3, f"{len(crossed)} payments crossed north, the last after {last} s")
