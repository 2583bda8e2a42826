"""A log with stored messages is copied to another folder, and sends them once its operator says so.

Their receiver is down until then. If it has no ledger, they stay held until they are forced, as the manual says.
Control: the log stays where it is.
"""

import json
import time

from harness.bank import Bank
from harness.commands import run, tessa
from harness.gateways import Gateway, logged, start_network
from harness.setting import CONTROL, WORK
from harness.timing import wait_for
from harness.verdict import judge, need

KEYS = [f"stored-{number}" for number in range(20)]


def check(has_ledger):
    start_network()
    books, old, new = Bank(has_ledger), WORK / "old", WORK / "new"
    alice, bob = Gateway("alice", state=old), Gateway("bob", books.port, ledger=has_ledger, start=False)
    target = alice.target(bob, deadline=time.time() + 3600, wait="0")
    for key in KEYS:
        headers = {"Idempotency-Key": key}
        wait_for(lambda: alice.ask("POST", target, headers).body.get("stored"), 30, "storing")
    alice.kill()

    def resend(*words, check=True):
        return tessa("gateway", "resend", "--at", f"127.0.0.1:{alice.port}", *words, check=check)

    if not CONTROL:
        run("cp", "-a", old, new)
        alice.command[alice.command.index(str(old)) :] = [str(new), "--new-id"]
    alice.start()
    if not CONTROL:
        need(alice.health()[0] == 503, "the held messages raise no alarm")
        need(resend(check=False).returncode != 0, "it takes no keys")
        need("has not answered" in resend(KEYS[1], check=False).stdout, "its receiver was not asked")
        need(json.loads(resend("--force", KEYS[0]).stdout)["stored"], "the one that was forced is not stored")
    bob.start()
    if not CONTROL:
        listed = [it["key"] for it in logged(new) if "is held" in str(it["reason"])]
        need(sorted(listed) == sorted(KEYS[1:]), f"the held ones are listed as {listed}")
        need(alice.outcome(KEYS[0], 30) == "acknowledged", "the one that was forced did not arrive")
        refused = resend(*listed, check=False).stdout.count("share no ledger")
        need(refused == (0 if has_ledger else len(listed)), f"{refused} were refused")
        if not has_ledger:
            resend("--force", *listed)
    outcomes = {alice.outcome(key, 30) for key in KEYS}
    booked = sorted(key for key, bookings in books.booked().items() for _ in bookings)
    has_alarm = "copied" in alice.health()[1]
    judge(outcomes != {"acknowledged"} or booked != sorted(KEYS) or has_alarm, f"{outcomes}; {booked}; {has_alarm=}")


def test_moved_log_sends_its_stored_messages() -> None:
    check(has_ledger=True)


def test_moved_log_lists_those_for_a_receiver_with_no_ledger() -> None:
    check(has_ledger=False)
