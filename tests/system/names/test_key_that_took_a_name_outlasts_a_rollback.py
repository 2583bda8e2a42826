"""A key's first try is by address, and nothing arrives. The payer's disk is snapshotted. The key is then given a name,
as the manual allows, and is booked. The disk goes back, and the client asks (TC-4).

Control: the first try is by name too.
"""

import time
from urllib.parse import quote

import pytest

from gateway_log import machine as machines
from harness.bank import Bank
from harness.commands import tessa
from harness.gateways import MEMBERS, Gateway, start_network
from harness.setting import CONTROL
from harness.timing import wait
from harness.verdict import Fault, judge, need, rule_out
from names.stored import store, submit
from names.test_one_key_is_not_acknowledged_for_two_names import NAMES

NAME = NAMES[0]
pytestmark = pytest.mark.xfail(raises=Fault, strict=False, reason="TC-4: the log cannot compare the name, and says 422")


def play(ledger, is_stored):
    start_network()
    machines.CONTROL = False  # The disk goes back in the control too.
    machine = machines.Machine("alice")
    alice, bob = machine.gateway, Gateway("bob", Bank(ledger=ledger).port, ledger=ledger, start=False)
    tessa(f"name give {NAME.address[-8:]} {MEMBERS['bob']} --net core1")
    tessa("name", "publish", NAME.address, bob.address, "--ahead", "--net", "bob")
    wait("the name", lambda: alice.ask("GET", f"/v1/names/{NAME.address}").status == 200, 20)
    first, log = NAME if CONTROL else bob, alice.log_header()
    if is_stored:
        store(alice, first, "k", time.time() + 3600)
    else:
        need(alice.post(first, "k", timeout=1).outcome == "not_sent", "the first try has left")
    machine.take_snapshot()
    if is_stored:
        store(alice, NAME, "k", time.time() + 7200)
        bob.start()
    else:
        bob.start()
        submit(alice, NAME, "k", time.time() + 20)
    need(alice.outcome("k", 20) == "acknowledged", "the second try has failed")
    machine.roll_back()
    wait("the name", lambda: alice.ask("GET", f"/v1/names/{NAME.address}").status == 200, 20)
    replies = [
        alice.ask("GET", "/v1/messages/k?wait=10", log),
        alice.ask("DELETE", f"/v1/messages/k?wait=10&to={quote(NAME.address)}", log),
        alice.post(NAME, "k"),
    ]
    words = "GET, DELETE and POST: " + "; ".join(map(str, replies))
    rule_out(any(it.outcome != "acknowledged" for it in replies[:2]) and words)
    rule_out(replies[2].status not in (200, 422) and words)
    judge(replies[2].outcome != "acknowledged", words)


def test_key_that_took_a_name_outlasts_a_rollback() -> None:
    play(False, False)


def test_key_that_took_a_name_outlasts_a_rollback_with_a_ledger() -> None:
    play(True, False)


def test_stored_message_that_took_a_name_outlasts_a_rollback() -> None:
    play(False, True)


def test_stored_message_that_took_a_name_outlasts_a_rollback_with_a_ledger() -> None:
    play(True, True)
