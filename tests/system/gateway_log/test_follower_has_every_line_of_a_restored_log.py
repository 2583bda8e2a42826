"""A follower gets each line of a restored log, also for a key whose verdict the original has had.

The key is open in the backup.
"""

import time

from harness.applications import Application
from harness.commands import shell, tessa
from harness.gateways import Follower, Gateway, logged, start_network
from harness.setting import WORK
from harness.timing import wait, wait_for
from harness.verdict import judge, need


def test_payment_that_a_restored_log_made_again_has_a_line() -> None:
    start_network()
    books = Application()
    alice = Gateway("alice", state=WORK / "log")
    bob = Gateway("bob", books, state=WORK / "payee", start=False)
    target = alice.target(bob, deadline=time.time() + 86400, wait="0")
    need(alice.ask("POST", target, {"Idempotency-Key": "stored"}).body.get("stored"), "it was not stored")
    alice.stop()
    shell("cp -a log backup")
    bob.start()
    alice.start()
    need(alice.outcome("stored", wait=30) == "acknowledged", "it was not paid")
    alice.stop()
    bob.stop()
    shell("mv log damaged && cp -a backup log")
    alice.command.append("--new-id")
    alice.start()
    shell("rm -r payee")
    bob.command.append("--new-log")
    bob.start()
    tessa("gateway", "resend", "--force", "--at", f"127.0.0.1:{alice.port}", "stored")
    need(alice.outcome("stored", wait=30) == "acknowledged", "it was not sent again")
    alice.stop()
    need(len(books.deliveries) == 2, "the operator's word did not have it paid again")
    lines, follower = logged(WORK / "log"), Follower(WORK / "log")
    is_whole = wait_for(lambda: all(it in follower.lines() for it in lines), 10)
    judge(not is_whole, f"it was paid twice, the log has {lines}, and the follower {follower.lines()}")


def test_verdict_follows_the_unknown_line_of_a_restored_log() -> None:
    start_network()
    books = Application()
    alice, bob = Gateway("alice", state=WORK / "log"), Gateway("bob", books)
    alice.warm(bob)
    books.answer = lambda _: alice.signal("KILL") or 204
    alice.post(bob, "open", timeout=5)
    alice.wait()
    shell("cp -a log backup")
    alice.start()
    need(alice.outcome("open", wait=30) == "acknowledged", "it was not paid")
    alice.stop()
    bob.stop()
    shell("mv log damaged && cp -a backup log")
    alice.command.append("--new-id")
    alice.start()
    follower = Follower(WORK / "log")

    def outcomes():
        return [it["outcome"] for it in follower.lines() if it["key"] == "open"]

    wait("the overdue try's line", lambda: outcomes()[-1:] == ["unknown"], 60)
    bob.start()
    need(alice.outcome("open", wait=30) == "acknowledged", "its verdict did not come")
    alice.stop()
    judge(not wait_for(lambda: outcomes()[-1] == "acknowledged", 10), f"the follower says {outcomes()}")
