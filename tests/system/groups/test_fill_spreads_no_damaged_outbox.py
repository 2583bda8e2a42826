"""The leader's outbox file is damaged while its receiver is down. The operator, who is told nothing, replaces the other
two machines as the manual says: one at a time, and only while `status` exits with 0.

Control: only one is replaced.
"""

import os
import time
from collections import Counter

import pytest

from harness.applications import Application
from harness.commands import call
from harness.gateways import Gateway, start_network
from harness.groups import Group
from harness.setting import CONTROL, TESSA
from harness.timing import comes_true
from harness.verdict import Fault, judge, say
from names.stored import store


def play(damage) -> None:
    start_network()
    books, group = Application(), Group("alice").found()
    bob, leader, keys = Gateway("bob", books, start=False), group.leader(), [f"k{it}" for it in range(40)]
    # Enough for a checkpoint, before which a seat is filled from files.
    for key in keys:
        store(leader, bob, key, time.time() + 3600, body=b"x" * (1 << 20))
    time.sleep(2)
    damage(min(leader.state.glob("*.outbox")))

    status = TESSA, "gateway", "status", "--at", f"127.0.0.1:{leader.port}"
    for seat in group.followers()[: 1 if CONTROL else 2]:
        if not comes_true(15, lambda: call(*status, check=False).returncode == 0):
            say("status warns the operator")
            break
        seat.lose_disk()
        seat.start()
        group.wait_until_whole()
        time.sleep(2)
    bob.start()
    comes_true(20, lambda: all(map(books.has, keys)))
    outcomes = Counter(map(leader.outcome, keys))
    alarms = sum(it.alarms("outbox is damaged") for it in group.seats)
    judge(list(outcomes) != ["acknowledged"], f"the stored messages are {dict(outcomes)}; {alarms} seats are damaged")


def change_a_byte(path):
    with path.open("r+b") as file:
        file.write(b"y")


@pytest.mark.long
def test_fill_spreads_no_file_that_is_cut_short() -> None:
    play(lambda path: os.truncate(path, 1000))


@pytest.mark.long
@pytest.mark.xfail(raises=Fault, strict=False, reason="TB-5: a body is checked only when it is sent")
def test_fill_spreads_no_changed_byte() -> None:
    play(change_a_byte)
