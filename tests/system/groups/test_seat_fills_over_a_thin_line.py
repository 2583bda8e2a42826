"""A gateway with 20 MiB stored grows into a group whose lines carry 10 Mbit/s, for which they need 18 s. It takes
payments again within a minute (GP-10). Control: 25 Mbit/s.
"""

import http.client
import time

import pytest

from harness.gateways import Gateway, start_network
from harness.groups import Group
from harness.setting import CONTROL
from harness.timing import within
from harness.verdict import judge, need


@pytest.mark.long
def test_seat_fills_over_a_thin_line() -> None:
    start_network()
    carol, group = Gateway("carol", start=False), Group("alice")
    first = group.seats[0]
    first.start(alone=True)
    for number in range(20):
        connection = http.client.HTTPConnection("127.0.0.1", first.port, timeout=90)
        target = first.target(carol, deadline=time.time() + 3600, wait="0")
        connection.request("POST", target, bytes(1 << 20), first.log_header() | {"Idempotency-Key": f"{number}"})
        need(connection.getresponse().status == 202, "a message was not stored")
    first.stop()
    group.limit_lines(25 if CONTROL else 10)
    for seat in group.seats:
        seat.start(once=("--found",) * (seat is first))
    took = within(60, lambda: first.status().get("is_ready"))
    copied = [sum(it.stat().st_size for it in seat.state.glob("*.outbox")) >> 20 for seat in group.seats]
    judge(not took, f"after {took or 60:.0f} s the seats have {copied} MiB")
