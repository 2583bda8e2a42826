"""A start ends a stored message only by a clock that a replica confirms (KC-1)."""

import time

import pytest

from harness.applications import Application
from harness.clocks import Hook
from harness.gateways import Gateway, read_reply, start_network
from harness.setting import CONTROL
from harness.timing import sleep_until_wall
from harness.verdict import judge, need


def store_and_stop(seconds):
    start_network()
    alice, bob = Gateway("alice"), Gateway("bob", Application(), start=False)
    deadline = time.time() + seconds
    with alice.connect() as connection:
        connection.sendall(alice.request(bob, "k", deadline=deadline).replace(b" HTTP", b"&wait=0 HTTP", 1))
        reply = read_reply(connection, time.monotonic())
    need(reply.body.get("stored"), f"not stored: {reply}")
    alice.stop()
    return alice, bob, deadline


def test_start_with_a_fast_clock_ends_no_stored_message() -> None:
    """The payer starts an hour ahead, and is then set right. Control: its clock is right."""
    alice, bob, _ = store_and_stop(600)
    hook = Hook("ahead", "if (clock == CLOCK_REALTIME) time->tv_sec += *dial;")
    hook.set(0 if CONTROL else 3600)
    alice.start(hook.env)
    told = [alice.outcome("k", 3)]
    hook.set(0)
    bob.start()
    told.append(alice.outcome("k", 50))
    judge(told != ["unknown", "acknowledged"], f"the stored message is {told}")


@pytest.mark.long
def test_message_that_expired_during_a_stop_ends_at_the_start() -> None:
    alice, bob, deadline = store_and_stop(65)
    sleep_until_wall(deadline)
    bob.start()
    alice.start()
    told = alice.outcome("k", 20)
    judge(told != "not_sent", f"the expired message is {told}")
