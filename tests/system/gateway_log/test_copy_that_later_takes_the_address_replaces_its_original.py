"""A moved log is first started at addresses of its own, to check it, and then at its original's. It tells a client
`not_sent`. The gateway is later started with its former --state by mistake, as in KW-1.

Control: the copy has its original's addresses from its first start.
"""

import shutil
import time

from harness.applications import Application
from harness.commands import run
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL, TESSA, WORK
from harness.verdict import Unsure, held, judge, need
from names.stored import store


def test_copy_that_later_takes_the_address_replaces_its_original() -> None:
    start_network()
    books = Application()
    alice, bob = Gateway("alice", state=WORK / "old"), Gateway("bob", books, start=False)
    former = list(alice.command)
    present = [*former[:-1], str(WORK / "new")]
    store(alice, bob, "k", time.time() + 3600)
    alice.stop()
    shutil.copytree(WORK / "old", WORK / "new")
    if not CONTROL:
        trial = Gateway("alice", state=WORK / "new", start=False)
        trial.command.append("--new-id")
        trial.start()
        trial.stop()
    alice.command = present + ["--new-id"] * CONTROL
    alice.start()
    run(TESSA, "gateway", "settle", "--at", f"127.0.0.1:{alice.port}", "k", "not_sent")
    need(alice.outcome("k") == "not_sent", "it was not settled")
    alice.stop()
    alice.command = former
    try:
        alice.start()
    except Unsure:
        need("replaced by its copy" in alice.log.read_text(), "it did not start, for another reason")
        held("the original is refused")
    bob.start()
    told = alice.outcome("k", 20)
    judge(books.has("k"), f"the client was told not_sent, and the key is now {told}; /health {alice.health()}")
