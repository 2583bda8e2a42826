"""A log that does not know a paid key does not call it not sent, to a client that gives no Tessa-Log (LG-2).

The key is paid, and its receiver stops. The payer's log is then restored, begun anew on request, or lost with no trace.
The client repeats its POST, and asks in the other two ways. Control: the log stays.
"""

import time

import pytest

from harness.applications import Application
from harness.commands import shell
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL, WORK
from harness.timing import sleep_until_wall
from harness.verdict import Fault, judge, need


def check(change, *options, has_deadline=False):
    start_network()
    alice, bob = Gateway("alice", state=WORK / "log"), Gateway("bob", Application())
    alice.stop()
    shell("cp -a log backup")
    alice.start()
    alice.warm(bob)
    deadline = time.time() + 10 if has_deadline else None
    alice.pay(bob, "paid", timeout=20, deadline=deadline)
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
    told = [alice.post(bob, "paid", timeout=1, deadline=deadline).outcome, alice.outcome("paid", 20)]
    told += [it["outcome"] for it in alice.ask("GET", "/v1/outcomes").body["outcomes"] if it["key"] == "paid"]
    headers = {"Idempotency-Key": "new", "Tessa-Log": alice.log_id()}
    new = alice.ask("POST", alice.target(bob, 1, wait="20"), headers)
    need(new.status == 503, f"a client that names this log is told {new}")
    need(len(told) == 3 and "rejected" not in told, f"the paid key is {told}")
    judge(told != ["acknowledged" if CONTROL else "unknown"] * 3, f"the paid key is {told}")


def test_restored_log_calls_no_paid_key_not_sent() -> None:
    check("rm -r log && cp -a backup log", "--new-id")


def test_new_log_calls_no_paid_key_not_sent() -> None:
    check("rm -r log", "--new-log")


def test_log_that_is_new_by_mistake_calls_no_earlier_key_not_sent() -> None:
    check("rm -r log alice/data/payments", has_deadline=True)


@pytest.mark.xfail(raises=Fault, reason="LG-2: a log that was lost with no trace looks like none")
def test_nor_one_whose_repeat_has_no_deadline() -> None:
    check("rm -r log alice/data/payments")
