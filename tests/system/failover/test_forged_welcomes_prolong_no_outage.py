"""A carrier that forges welcomes cannot keep a payer from a payee that is back after a pause (F3).

north drops all of alice's packets, and forges refusals and welcomes. south is sound, with a round trip of 300 ms.
Bob's gateway is paused for the first 2 s. Payments from 4 s on must be acknowledged. Control: north forges only refusals.
"""

import time

import pytest

from harness.setting import CONTROL
from harness.timing import Later, tally
from harness.verdict import Fault, judge

from .carrier import DATA, Carrier, Packet
from .test_forged_welcomes_stop_no_payment import HELLO, REFUSAL, UNKNOWN_SESSION, WELCOME, forge_welcome

RATE = 10


@pytest.mark.xfail(raises=Fault, strict=False, reason="WS-1: now and then the outage lasts longer")
def test_forged_welcomes_prolong_no_outage() -> None:
    def passes(packet: Packet) -> bool:
        port = int.from_bytes(packet.datagram[2:4])
        if packet.kind == DATA:
            carrier.send_back(packet.udp_reply(port, bytes([REFUSAL]) + packet.name + UNKNOWN_SESSION))
        elif packet.kind == HELLO and not CONTROL:
            welcome = forge_welcome(packet.datagram[21:])
            carrier.send_back(packet.udp_reply(port, bytes([WELCOME]) + packet.name + welcome))
        return False

    carrier = Carrier(is_south_far=True, south_delay=0.15)
    Later(carrier.payee.pause, 2)
    time.sleep(0.1)
    carrier.outward = passes
    late = carrier.pay(16, RATE)[4 * RATE :]
    failed = sum(it.outcome != "acknowledged" for it in late)
    judge(failed, f"{failed} failed: {tally((it.outcome, it.body.get('reason')) for it in late)}")
