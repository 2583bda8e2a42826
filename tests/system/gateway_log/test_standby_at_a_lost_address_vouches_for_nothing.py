"""`gateway resend` has no message booked again after a standby has taken over its receiver's address.

The payer's log is backed up while messages are stored, which one instance then books. That instance is lost, and the
standby moves to its --bind, with its own log, or has had that from the start. The payer's backup is restored.
Control: the instance runs on.
"""

import time

from harness.applications import Application
from harness.commands import run, tessa
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL, WORK
from harness.timing import wait_for
from harness.verdict import judge, need
from names.stored import store

KEYS = [f"stored-{number}" for number in range(10)]


def take_over(first, standby):
    standby.stop()
    standby.command[standby.command.index("--bind") + 1] = first.command[first.command.index("--bind") + 1]
    standby.address = first.address
    standby.start()


def check(takes_turns):
    start_network()
    books = Application()
    alice = Gateway("alice", state=WORK / "sent")
    first, standby = (Gateway("bob", books, state=WORK / name) for name in ("first", "standby"))
    first.stop()
    if takes_turns:
        take_over(first, standby)
        standby.stop()
    for key in KEYS:
        store(alice, first, key, time.time() + 3600)
    alice.stop()
    run("cp", "-a", WORK / "sent", WORK / "backup")
    alice.start()
    first.start()
    need({alice.outcome(key, 60) for key in KEYS} == {"acknowledged"}, "the messages were not booked")
    alice.stop()
    if not CONTROL:
        first.stop()
        take_over(first, standby)
    alice.command[-1:] = [str(WORK / "backup"), "--new-id"]
    alice.start()
    said = tessa("gateway", "resend", "--at", f"127.0.0.1:{alice.port}", *KEYS, check=False).stdout
    need(said.count("the gateway at") + said.count('"outcome"') == len(KEYS), f"not every key was asked for: {said}")
    wait_for(lambda: all(alice.outcome(key) != "unknown" for key in KEYS), 15)
    twice = len(books.deliveries) - len(KEYS)
    judge(twice, f"{twice} of {len(KEYS)} messages were booked twice")


def test_standby_at_a_lost_address_vouches_for_nothing() -> None:
    check(takes_turns=False)


def test_nor_does_one_that_takes_turns_there() -> None:
    check(takes_turns=True)
