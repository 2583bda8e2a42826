"""A forgotten key that is used again is a new payment, with a line of its own at a follower.

It is stored while the log is moved to another disk, and the follower goes on where it is told to.
Control: the second payment has another key.
"""

import json
import time

from gateway_log.retiring import Retiring
from harness.applications import Application
from harness.commands import run, shell
from harness.gateways import Follower, Gateway, logged, start_network
from harness.setting import CONTROL, TESSA, WORK
from harness.verdict import judge, need


def test_follower_has_a_key_that_is_used_again() -> None:
    start_network()
    key = "other" if CONTROL else "rent"
    alice, bob, carol = (
        Retiring("alice", WORK / "log"),
        Gateway("bob", Application()),
        Gateway("carol", Application(), start=False),
    )
    follower = Follower(WORK / "log")
    alice.pay(bob, "rent")
    time.sleep(2)
    alice.retire_segments()
    target = alice.target(carol, deadline=time.time() + 86400, wait="0")
    need(alice.ask("POST", target, {"Idempotency-Key": key}).status == 202, "it was not stored")
    alice.stop()
    follower.stop()
    shell("mv log old && cp -a old log")
    alice.command.append("--new-id")
    carol.start()
    alice.start()
    shell(f"{alice.command[0]} gateway resend --force --at 127.0.0.1:{alice.port} {key}")
    need(alice.outcome(key, wait=30) == "acknowledged", "it was not paid")
    alice.stop()
    follower.start()
    need("restored" in (said := follower.refusal()), "its position was not refused")
    later = run(TESSA, "gateway", "audit", "--state", WORK / "log", "--after", said.split()[-1]).splitlines()
    copied, kept = (
        [it["to"] for it in lines if it["outcome"] == "acknowledged"]
        for lines in ([*follower.lines(), *map(json.loads, later)], logged(WORK / "log"))
    )
    judge(
        copied != kept, f"the log has payments to {kept}, and the follower to {copied}; exit {alice.process.returncode}"
    )
