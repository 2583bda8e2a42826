"""A flow leaves a link that drops a quarter of its large packets, also if those are its replies.

Bob's answers of 400 bytes come in the receipts, and north drops every fourth. Alice pays twice a second.
From 5 s on, no payment may cross north. Control: it drops every fourth payment instead.
"""

from itertools import count

import pytest

from harness.applications import Application
from harness.setting import CONTROL
from harness.verdict import Fault, judge

from .carrier import Carrier, Packet, crosses_north

RATE = 2


@pytest.mark.xfail(raises=Fault, strict=False, reason="WS-7: only a reply that is lost twice counts against its path")
def test_slow_flow_leaves_a_link_that_drops_some_replies() -> None:
    def answer(delivery):
        delivery.answer = b"a" * 400
        return 200

    def passes(packet: Packet) -> bool:
        return len(packet.data) < 450 or next(numbers) % 4 > 0

    carrier, numbers = Carrier(Application(answer)), count()
    setattr(carrier, "outward" if CONTROL else "homeward", passes)
    late = carrier.pay(20, RATE)[5 * RATE :]
    crossed = sum(map(crosses_north, late))
    judge(crossed, f"{crossed} of {len(late)} payments crossed north after 5 s")
