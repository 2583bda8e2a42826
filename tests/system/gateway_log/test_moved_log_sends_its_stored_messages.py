"""A log with stored messages is copied to another folder, and sends them once its operator says so.

Their receiver is down until then. Control: the log stays where it is.
"""

import json
import time

from harness.applications import Application
from harness.commands import run
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL, TESSA, WORK
from harness.timing import wait_for
from harness.verdict import judge, need

KEYS = [f"stored-{number}" for number in range(20)]


def test_moved_log_sends_its_stored_messages() -> None:
    start_network()
    books, old, new = Application(), WORK / "old", WORK / "new"
    alice, bob = Gateway("alice", state=old), Gateway("bob", books)
    bob.stop()
    target = alice.target(bob, deadline=time.time() + 3600, wait="0")
    for key in KEYS:
        headers = {"Idempotency-Key": key}
        wait_for(lambda: alice.ask("POST", target, headers).body.get("stored"), 30, "storing")
    alice.kill()
    if not CONTROL:
        run("cp", "-a", old, new)
        alice.command[alice.command.index(str(old)) :] = [str(new), "--new-id"]
    alice.start()
    if not CONTROL:
        need(alice.health()[0] == 503, "the held messages raise no alarm")
        resend = TESSA, "gateway", "resend", "--at", f"127.0.0.1:{alice.port}"
        need(json.loads(run(*resend, KEYS[0]))["stored"], "the one that was named is not stored")
        need(json.loads(run(*resend))["released"] == len(KEYS) - 1, "the others were not released")
    bob.start()
    outcomes = {alice.outcome(key, 30) for key in KEYS}
    booked = sorted(it.key for it in books.deliveries)
    has_alarm = "copied" in alice.health()[1]
    judge(outcomes != {"acknowledged"} or booked != sorted(KEYS) or has_alarm, f"{outcomes}; {booked}; {has_alarm=}")
