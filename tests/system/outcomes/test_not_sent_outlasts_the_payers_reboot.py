"""A key is `not_sent`, and has no later try. The payer is stopped, its machine is rebooted, and the key is asked for.

It must still be `not_sent` (TC-2). Control: the payer is started again with no reboot.
"""

import time
from pathlib import Path

import pytest

from harness.applications import Application
from harness.commands import tessa
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL
from harness.timing import wait
from harness.verdict import Fault, judge, need


def reboot(gateway):
    log = gateway.log_id()
    gateway.stop()
    notes = [it for it in Path("/dev/shm").glob("tessa-*") if log.startswith(it.name.split("-")[-1])]
    need(notes, "the log has no note")
    for note in [] if CONTROL else notes:
        note.unlink()
    gateway.start()


def judge_key(alice, bob):
    replies = [alice.ask("GET", "/v1/messages/k?wait=5") for _ in range(2)] + [alice.post(bob, "k")]
    judge(any(it.outcome != "not_sent" for it in replies), "GET, GET and POST: " + "; ".join(map(str, replies)))


@pytest.mark.xfail(raises=Fault, strict=False, reason="TC-2: an open key is taken for a later try")
def test_not_sent_outlasts_the_payers_reboot_while_the_ledger_fails() -> None:
    """The key never left, since its receiver was down. That is back now, but its application answers 500."""
    start_network()
    alice, bob = Gateway("alice"), Gateway("bob", Application(lambda _: 500), ledger=True, start=False)
    need(alice.post(bob, "k", timeout=1).outcome == "not_sent", "the key has left")
    bob.start()
    reboot(alice)
    judge_key(alice, bob)


@pytest.mark.xfail(raises=Fault, strict=False, reason="TC-2: an open key is taken for a later try")
def test_operators_not_sent_outlasts_the_payers_reboot() -> None:
    """The application has no ledger, and has answered 500. The payer's operator has learnt that nothing was booked."""
    start_network()
    alice, bob = Gateway("alice"), Gateway("bob", Application(lambda _: 500))
    need(alice.post(bob, "k", timeout=3).outcome == "unknown", "the key is not in doubt")
    settle = f"gateway settle --at 127.0.0.1:{alice.port} k not_sent"
    wait("the operator's word", lambda: time.sleep(0.5) or tessa(settle, check=False).returncode == 0, 30)
    need(alice.outcome("k") == "not_sent", "the key is not settled")
    reboot(alice)
    judge_key(alice, bob)
