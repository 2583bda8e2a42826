"""A receiver with no ledger dies with an offer unread, and its machine's memory is lost, as at a power cut.

It cannot tell that from a disk that went back, so the payment must wait for the operator, and then go on. One that had
not left, and a repeat of one that was booked, need nobody. Control: only the process dies, and all settles by itself.
"""

import time
from pathlib import Path

import pytest

from harness.applications import Application
from harness.commands import tessa
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL
from harness.timing import comes_true
from harness.verdict import judge_faults
from names.stored import store


def play(reboots: bool) -> None:
    start_network()
    books = Application()
    alice, twin, bob = Gateway("alice"), Gateway("alice"), Gateway("bob", books)
    alice.pay(bob, "booked", timeout=20)
    store(alice, bob, "first", time.time() + 3600)
    alice.outcome("first", 20)
    bob.signal("STOP")
    store(alice, bob, "doubted", time.time() + 3600)
    store(alice, bob, "waiting", time.time() + 3600, after="later")
    time.sleep(1)
    had_left = bool(alice.ask("GET", "/v1/messages/doubted").body["paths"])
    bob.kill()
    for note in Path("/dev/shm").glob("tessa-*") if reboots else []:
        note.unlink()
    bob.start()
    alice.pay(bob, "later", timeout=20)
    twin.pay(bob, "booked", timeout=20)
    faults = [alice.outcome("waiting", 30) != "acknowledged" and "one that had not left is held up"]
    if had_left and reboots:
        faults.append(not comes_true(30, lambda: "stored messages" in alice.health()[1]) and "there is no alarm")
        faults.append(books.has("doubted") and "the one in doubt was handed over")
        force = f"gateway resend --at 127.0.0.1:{alice.port} --force doubted"
        comes_true(75, lambda: time.sleep(1) or tessa(force, check=False).returncode == 0)
    told, keys = alice.outcome("doubted", 30), [it.key for it in books.deliveries]
    faults += [
        told != "acknowledged" and f"the one in doubt is {told}",
        len(keys) != len(set(keys)) and f"POSTs: {keys}",
    ]
    judge_faults(faults, f"each was booked once; the offer had left: {had_left}")


@pytest.mark.long
def test_rebooted_receiver_leaves_only_payments_in_doubt_unknown() -> None:
    play(not CONTROL)


def test_receiver_whose_process_alone_has_died_settles_all_by_itself() -> None:
    play(False)
