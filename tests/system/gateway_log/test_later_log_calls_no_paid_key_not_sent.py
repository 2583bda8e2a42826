"""A log that does not know a paid key does not call it not sent (LG-2).

The key is paid, and its receiver stops. The payer's log is then restored, begun anew on request, or lost with no trace.
The client repeats its POST and asks in the other three ways, with the id that it stored and with none.
Control: the log stays.
"""

import time

from harness.applications import Application
from harness.commands import shell
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL, WORK
from harness.timing import sleep_until_wall
from harness.verdict import judge, need


def check(change, *options, has_deadline=False):
    start_network()
    alice, bob = Gateway("alice", state=WORK / "log"), Gateway("bob", Application())
    alice.stop()
    shell("cp -a log backup")
    alice.start()
    alice.warm(bob)
    deadline = time.time() + 10 if has_deadline else None
    stored = alice.log_header()
    alice.pay(bob, "paid", body=b"", timeout=20, deadline=deadline)
    for gateway in alice, bob:
        gateway.stop()
    if not CONTROL:
        sleep_until_wall((deadline or 0) + 0.1)
        shell(change)
        usual, alice.command = alice.command, [*alice.command, *options]
        alice.start()
        alice.stop()
        alice.command = usual
    alice.start()
    requests = [("POST", alice.target(bob, 1, deadline)), ("DELETE", "/v1/messages/paid"), ("GET", "/v1/messages/paid")]
    key = {"Idempotency-Key": "paid", "Content-Length": "0"}
    bare, named = ([alice.ask(*it, key | log, names_log=False) for it in requests] for log in ({}, stored))
    listed = alice.ask("GET", "/v1/outcomes", names_log=False).body.get("outcomes", [])
    new = alice.ask("POST", alice.target(bob, 1, wait="20"), {"Idempotency-Key": "new"})
    need(new.status == 503, f"a client that names this log is told {new}")
    told = {it.outcome for it in bare + named} | {it["outcome"] for it in listed if it["key"] == "paid"}
    statuses = [it.status for it in bare[:2] + named]
    is_right = told <= {None, "acknowledged"} and statuses == [428] * 2 + [200 if CONTROL else 421] * 3
    judge(not is_right, f"the paid key is {told}, with the statuses {statuses}")


def test_restored_log_calls_no_paid_key_not_sent() -> None:
    check("rm -r log && cp -a backup log", "--new-id")


def test_new_log_calls_no_paid_key_not_sent() -> None:
    check("rm -r log", "--new-log")


def test_log_that_is_new_by_mistake_calls_no_earlier_key_not_sent() -> None:
    check("rm -r log alice/data/payments alice/had-log", has_deadline=True)


def test_log_that_is_new_by_mistake_calls_no_key_without_a_deadline_not_sent() -> None:
    check("rm -r log alice/data/payments alice/had-log")
