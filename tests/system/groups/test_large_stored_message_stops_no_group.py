"""The lines between the seats carry 8 Mbit/s, and a client stores one message of 4 MiB. It is stored, and small payments
go on (GP-7). Control: the lines carry 20 Mbit/s.
"""

import http.client
import time

import pytest

from harness.applications import Application
from harness.gateways import Gateway, start_network
from harness.groups import Group
from harness.setting import CONTROL
from harness.timing import Later, tally, wait_for
from harness.verdict import Fault, judge


@pytest.mark.long
@pytest.mark.xfail(raises=Fault, strict=False, reason="GP-7: a large message deposes the leader")
def test_large_stored_message_stops_no_group() -> None:
    start_network()
    bob, carol, group = Gateway("bob", Application()), Gateway("carol", start=False), Group("alice").found()
    group.limit_lines(20 if CONTROL else 8)
    seat, deadline, small = group.leader(), time.time() + 3600, []
    seat.warm(bob)

    def store():
        """Repeats after a 507, as a payer must."""
        statuses = []
        while len(statuses) < 5 and 202 not in statuses:
            connection = http.client.HTTPConnection("127.0.0.1", seat.port, timeout=90)
            target = seat.target(carol, deadline=deadline, wait="0")
            connection.request("POST", target, bytes(4 << 20), seat.log_header() | {"Idempotency-Key": "large"})
            statuses.append(connection.getresponse().status)
            time.sleep(2)
        return statuses

    term, large = seat.ask("GET", "/v1/group").body["term"], Later(store)
    while large.is_alive():
        small.append(Later(seat.post, bob, f"key-{len(small)}", timeout=20))
        time.sleep(0.25)
    statuses = [it.result().status for it in small]
    elections = wait_for(lambda: seat.ask("GET", "/v1/group").body.get("term"), 30, "a leader") - term
    words = f"the large one got {large.result()}, the small ones {tally(statuses)}, with {elections} elections"
    judge(202 not in large.result() or set(statuses) != {200} or elections, words)
