"""A log is moved as the manual says, and the gateway is later started with its former --state by mistake.

The copy has told a client `not_sent` meanwhile, by the changelog's way for a receiver that is down.
Control: the last start has the copy's --state.
"""

import shutil
import time

from harness.applications import Application
from harness.commands import run
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL, TESSA, WORK
from harness.verdict import Unsure, held, judge, need
from names.stored import store


def test_original_of_a_moved_log_pays_nothing_that_was_withdrawn() -> None:
    start_network()
    books = Application()
    alice, bob = Gateway("alice", state=WORK / "old"), Gateway("bob", books, start=False)
    former = list(alice.command)
    store(alice, bob, "k", time.time() + 3600)
    alice.stop()
    shutil.copytree(WORK / "old", WORK / "new")
    present = [str(WORK / "new") if it == str(WORK / "old") else it for it in former]
    alice.command = [*present, "--new-id"]
    alice.start()
    run(TESSA, "gateway", "settle", "--at", f"127.0.0.1:{alice.port}", "k", "not_sent")
    need(alice.outcome("k") == "not_sent", "it was not settled")
    alice.stop()
    alice.command = present if CONTROL else former
    try:
        alice.start()
    except Unsure:
        need(not CONTROL, "the copy did not start")
        held(f"the original does not start: {alice.log.read_text()[-300:]}")
    bob.start()
    told = alice.outcome("k", 20)
    judge(books.has("k"), f"the client was told not_sent, and the key is now {told}; /health {alice.health()}")


def test_log_that_was_declared_lost_does_not_start() -> None:
    """Its disk was only missing. Control: nobody has declared it lost."""
    start_network()
    lost = Gateway("alice", state=WORK / "lost")
    spare = Gateway("alice", state=WORK / "spare", start=False)
    spare.command += [] if CONTROL else ["--lost-log", lost.log_id()]
    lost.stop()
    spare.start()
    try:
        lost.start()
    except Unsure:
        need(not CONTROL and "declared lost" in lost.log.read_text(), "it did not start, for another reason")
        held("it is refused")
    judge(not CONTROL, "it has started")
