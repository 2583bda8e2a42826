"""A gateway grows to three with its keys and its outbox, and then each machine is replaced by an empty one.

Then two are lost, and the third goes on alone and grows again. Control: nothing is replaced or lost.
"""

import time

from harness.applications import Application
from harness.commands import tessa
from harness.gateways import Gateway, logged, start_network
from harness.groups import Group
from harness.pages import fetch
from harness.setting import CONTROL
from harness.timing import comes_true, wait
from harness.verdict import judge_faults, need


def status(seat):
    return tessa(f"gateway status --at 127.0.0.1:{seat.port}", check=False)


def test_log_outlasts_all_its_machines() -> None:
    start_network()
    books, group, deadline = Application(), Group("alice"), time.time() + 3600
    bob, carol, first = Gateway("bob", books), Gateway("carol", books, start=False), group.seats[0]
    first.start(alone=True)
    first.pay(bob, "alone", timeout=20)
    old_id = first.log_header()
    stored = first.target(carol, deadline=deadline, wait="0")
    need(first.ask("POST", stored, {"Idempotency-Key": "stored", "Content-Length": "0"}).status == 202, "no 202")
    first.stop()

    group.found()
    for number, seat in enumerate(group.seats):
        seat.pay(bob, f"at-{number}", timeout=20)
        need(comes_true(10, lambda: status(seat).returncode == 0), f"the group is not whole: {status(seat).stdout}")
        if not CONTROL:
            seat.lose_disk()
            other = group.seats[number - 1]
            wait("the status to show it", lambda: "silent" in status(other).stdout and status(other).returncode == 1)
            seat.start()
            group.wait_until_whole()
    repeat = first.post(bob, "alone", headers=[f"Tessa-Log: {old_id['Tessa-Log']}", "Content-Length: 7"])
    carol.start()
    faults = [repeat.outcome != "acknowledged" and f"a key from before the founding: {repeat}"]
    faults += [first.outcome("stored", wait=30) != "acknowledged" and "the stored message was not delivered"]
    keys = ["alone", "at-0", "at-1", "at-2", "stored"]

    def histories():
        return [logged(it.state) for it in group.seats]

    if not comes_true(5, lambda: all([it["key"] for it in each] == keys for each in histories())):
        faults += [f"the audit records are {histories()}"]
    faults += [histories().count(histories()[0]) < 3 and "the seats' audit records differ"]
    if CONTROL:
        judge_faults(faults, "nothing was lost")

    group.seats[1].lose_disk()
    group.seats[2].lose_disk()
    wait("the last seat to be unready", lambda: fetch(("127.0.0.1", first.port), "/ready")[0] == 503)
    refused = first.post(bob, "refused")
    faults += [(refused.status, refused.outcome) != (507, None) and f"one seat of three answers {refused}"]
    faults += ["has no leader" not in status(first).stdout and f"its status is {status(first).stdout}"]
    first.stop()
    first.start(once=("--new-id",), alone=True)
    first.stop()
    group.found()
    group.seats[1].pay(bob, "again", timeout=20)
    faults += [group.seats[2].outcome("at-2") != "acknowledged" and "a key was lost with the group"]
    delivered = [it.key for it in books.deliveries]
    faults += [delivered != [*keys, "again"] and f"the applications got {delivered}"]
    judge_faults(faults, f"all three have the lines of {keys}, and each was delivered once")
