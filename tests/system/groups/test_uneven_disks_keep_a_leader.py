"""Every second sync at all three seats takes 400 ms, as on one overloaded storage system, and the others are quick.
Payments go on slowly, also after the leader is killed (TA-2). Control: every sync takes 400 ms.
"""

import os
import subprocess
import time

import pytest

from harness.applications import Application
from harness.gateways import Gateway, start_network
from harness.groups import Group, Seat
from harness.process import Process
from harness.setting import CONTROL
from harness.timing import Later, tally
from harness.verdict import judge_faults, need

CALLS = "fsync,fdatasync"


def slow_down(seat: Seat, every: int) -> None:
    tracer, delay = Process(), f"inject={CALLS}:delay_enter=400000:when=1+{every}"
    options = "-f", "-o", os.devnull, "-p", seat.process.pid, "-e", f"trace={CALLS}", "-e", delay
    tracer.launch("strace", *options, stderr=subprocess.PIPE)
    need(tracer.process.stderr and "attached" in tracer.process.stderr.readline(), "strace could not attach")


@pytest.mark.long
def test_uneven_disks_keep_a_leader() -> None:
    start_network()
    bob, group = Gateway("bob", Application()), Group("alice").found()
    leader, client = group.leader(), group.followers()[0]
    client.warm(bob)
    for seat in group.seats:
        slow_down(seat, 1 if CONTROL else 2)

    def pay(when: str) -> str:
        time.sleep(10)
        posts = []
        for _ in range(20):
            posts.append(Later(client.post, bob, f"key-{time.monotonic()}", timeout=15))
            time.sleep(0.5)
        replies = [(it.result().status, it.result().outcome) for it in posts]
        return f"{when}: {tally(replies)}" if set(replies) != {(200, "acknowledged")} else ""

    faults = [pay("with all three")]
    leader.kill()
    judge_faults([*faults, pay("from 10 s after a kill")], "all were acknowledged")
