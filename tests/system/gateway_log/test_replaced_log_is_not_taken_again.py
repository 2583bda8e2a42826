"""A gateway whose --state is left out or mistyped does not start on another log.

It may refuse, but must not call a paid key not sent. Control: its --state is right.
"""

import subprocess
import time

from harness.applications import Application
from harness.commands import run
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL, WORK
from harness.verdict import held, judge, need


def judge_start(alice):
    if alice.process.stdout.readline():
        outcome = alice.void("paid")
        judge(outcome != "acknowledged", f"the paid key is {outcome}")
    need(not CONTROL, "the gateway did not start")
    held("it refused")


def test_original_of_a_moved_log_is_not_taken() -> None:
    """The log is copied out of the host's folder to a disk of its own, and the original is left there."""
    start_network()
    alice, bob, state = Gateway("alice"), Gateway("bob", Application()), WORK / "log"
    first = alice.command
    alice.warm(bob)
    alice.stop()
    run("cp", "-a", "alice/data/payments/1", state)
    alice.command = [*first, "--state", str(state), "--new-id"]
    alice.start()
    alice.pay(bob, "paid", timeout=20)
    alice.stop()
    alice.launch(*first, *(["--state", state] if CONTROL else []), stdout=subprocess.PIPE, stderr=alice.log)
    judge_start(alice)


def test_early_successor_begins_no_log() -> None:
    """The successor is started just before the last gateway is told to stop."""
    start_network()
    alice = Gateway("alice", state=WORK / "log")
    alice.pay(Gateway("bob", Application()), "paid", timeout=20)
    last = alice.process
    alice.launch(*alice.command[:-1], WORK / ("log" if CONTROL else "lgo"), stdout=subprocess.PIPE, stderr=alice.log)
    time.sleep(0.2)
    last.terminate()
    judge_start(alice)
