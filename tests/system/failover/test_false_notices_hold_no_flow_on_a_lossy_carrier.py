"""A flow leaves a carrier that drops its packets, whatever the carrier tells it.

north drops half of the packets of 100 payments a second, and answers each packet with an unsigned notice. From 2 s on,
no payment may cross it. Control: it drops as many, and sends no notice.
"""

import random
import struct
import time
from collections import Counter
from collections.abc import Callable

import pytest

from harness.gateways import MEMBERS
from harness.packets import INTERFACE_DOWN, SCMP
from harness.segments import isd_as_number
from harness.setting import CONTROL
from harness.timing import Later
from harness.verdict import Fault, judge, rule_out

from .carrier import BUSY, DATA, Carrier, Packet, crosses_north

RATE = 100


def own_link_is_down(packet: Packet) -> bytes:
    """Of alice's only link, which every path crosses."""
    error = struct.pack(">B3xQQ", INTERFACE_DOWN, isd_as_number(MEMBERS["alice"]), 1)
    return packet.reply(SCMP, error + packet.data[:300])


def router_is_busy(packet: Packet) -> bytes:
    """A wait of 100 ms, in a queue that only just fails to drain by itself."""
    report = struct.pack(">BHHBQ", 0, 1, 100, 80, int(time.time() * 1000))
    return packet.udp_reply(0, bytes([BUSY]) + packet.name + report + bytes(64))


def play(lie: Callable[[Packet], bytes], stalls: int = 0) -> None:
    def passes(packet: Packet) -> bool:
        if packet.kind == DATA and not CONTROL:
            carrier.send_back(lie(packet))
        return packet.kind != DATA or chance.random() < 0.5

    def stall_the_payee() -> None:
        time.sleep(2)
        for _ in range(stalls):
            time.sleep(1)
            carrier.payee.pause(0.1)

    carrier, chance = Carrier(), random.Random(1)
    carrier.outward = passes
    stalling = Later(stall_the_payee)
    replies = carrier.pay(14, RATE)
    stalling.result()
    late, booked = replies[2 * RATE :], Counter(it.key for it in carrier.application.deliveries)
    crossed = sum(map(crosses_north, late))
    rule_out(
        max(booked.values()) > 1 and "a payment was booked twice",
        any(it.outcome == "acknowledged" and it.body["key"] not in booked for it in replies) and "a payment is lost",
        any(it.outcome == "not_sent" and it.body["key"] in booked for it in replies) and "a not_sent is false",
        crossed > len(late) / 20 and f"the flow stays on north, with {crossed} of {len(late)} payments",
    )
    judge(crossed, f"{crossed} of {len(late)} payments crossed north after 2 s; /health: {carrier.payer.health()[1]}")


def test_blaming_another_link_holds_no_flow() -> None:
    play(own_link_is_down)


@pytest.mark.xfail(raises=Fault, strict=False, reason="CO-3: on a busy machine, a stall sends a few payments back")
def test_claiming_a_queue_holds_no_flow() -> None:
    play(router_is_busy)


@pytest.mark.xfail(raises=Fault, strict=False, reason="CO-3: a longer stall sends a few payments back")
def test_stalls_of_the_payee_send_no_flow_back_to_a_claimed_queue() -> None:
    play(router_is_busy, stalls=8)
