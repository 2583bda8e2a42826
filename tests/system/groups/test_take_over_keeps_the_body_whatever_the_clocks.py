"""A payment that waits for another as its leader dies arrives with its body.

The leader's clock is 2 s ahead. So the deadline is under a minute away for it, and over a minute for the next leader, which
would store such a message. Control: the clocks agree.
"""

import http.client
import time
from contextlib import closing

from harness.applications import Application
from harness.clocks import Hook
from harness.gateways import Gateway, start_network
from harness.groups import Group
from harness.setting import CONTROL
from harness.verdict import judge


def test_take_over_keeps_the_body_whatever_the_clocks() -> None:
    start_network()
    books, group = Application(), Group("alice")
    bob, clocks = Gateway("bob", books), {}
    for seat in group.seats:
        clocks[seat] = Hook("ahead", "if (clock == CLOCK_REALTIME) time->tv_sec += *dial;")
        seat.start(clocks[seat].env, once=("--found",) * (seat is group.seats[0]))
    group.wait_until_whole()
    leader, follower = group.leader(), group.followers()[0]
    follower.warm(bob)
    clocks[leader].set(0 if CONTROL else 2)
    time.sleep(0.2)
    with closing(http.client.HTTPConnection("127.0.0.1", follower.port)) as connection:
        target = follower.target(bob, deadline=time.time() + 61.9, after="first")
        connection.request("POST", target, b"pay 100", follower.log_header() | {"Idempotency-Key": "second"})
        time.sleep(0.2)
        leader.kill()
        time.sleep(1.5)
        follower.pay(bob, "first", timeout=20)
        outcome = follower.outcome("second", wait=10)
    bodies = [it.body for it in books.deliveries if it.key == "second"]
    judge(bodies != [b"pay 100"] * (outcome == "acknowledged"), f"it is {outcome}, and the application got {bodies}")
