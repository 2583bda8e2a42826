"""A flow leaves a carrier that drops all its data, though the carrier says "unknown session" for each packet.

north passes hellos, 50 ms late. From 2 s on, no payment may be sent there. Control: it refuses nothing.
"""

import threading

from harness.setting import CONTROL
from harness.verdict import judge

from .carrier import DATA, Carrier, Packet, crosses_north

RATE, REFUSAL, UNKNOWN_SESSION = 20, b"\x2b", b"\1"


def test_false_refusals_hold_no_flow_on_a_dead_carrier() -> None:
    def passes(packet: Packet) -> bool:
        if packet.kind != DATA:
            threading.Timer(0.05, carrier.send_on, [packet.data]).start()
        elif not CONTROL:
            port = int.from_bytes(packet.datagram[2:4])
            carrier.send_back(packet.udp_reply(port, REFUSAL + packet.name + UNKNOWN_SESSION))
        return False

    carrier = Carrier(is_south_far=True)
    carrier.outward = passes
    late = carrier.pay(10, RATE)[2 * RATE :]
    crossed = sum(map(crosses_north, late))
    judge(crossed, f"{crossed} of {len(late)} payments were sent through north after 2 s")
