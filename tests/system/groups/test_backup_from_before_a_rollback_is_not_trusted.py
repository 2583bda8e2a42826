"""All three seats are restored from Monday's snapshots. Later one disk is replaced by that seat's backup of Tuesday,
which has records that the group has given up. That seat takes no part, and says why. Once it has been emptied and leads,
it knows the payments since the restore (GP-1).

Control: the disk is replaced by Monday's backup.
"""

import shutil
import time

import pytest

from harness.applications import Application
from harness.commands import run
from harness.gateways import Gateway, logged, start_network
from harness.groups import Group
from harness.setting import CONTROL
from harness.timing import wait
from harness.verdict import judge_faults, say


def back_up(seats, day):
    """A snapshot of each running seat."""
    for seat in seats:
        seat.signal("STOP")
        run("cp", "-a", seat.state, f"{seat.state}.{day}")
        seat.signal("CONT")


def restore(seats, day):
    for seat in seats:
        seat.kill()
    for seat in seats:
        shutil.rmtree(seat.state)
        run("cp", "-a", f"{seat.state}.{day}", seat.state)
        seat.start()


def restart_each(group):
    for seat in group.seats:
        seat.stop()
        seat.start()
        group.wait_until_whole()


@pytest.mark.long
def test_backup_from_before_a_rollback_is_not_trusted() -> None:
    start_network()
    books, other_books, group = Application(), Application(), Group("alice").found()
    bob, standby, first = Gateway("bob", books), Gateway("bob", other_books), group.seats[0]
    first.pay(bob, "monday", timeout=20)
    back_up(group.seats, "monday")
    group.wait_until_whole()
    for number in range(5):
        first.pay(bob, f"tuesday-{number}", timeout=20)
    back_up([first], "tuesday")
    group.wait_until_whole()

    restore(group.seats, "monday")
    group.wait_until_whole()
    restart_each(group)
    client, keys = group.seats[2], [f"wednesday-{number}" for number in range(10)]
    log = {"Tessa-Log": client.log_id()}
    headers = [f"Tessa-Log: {log['Tessa-Log']}", "Content-Length: 7"]
    for key in keys:
        client.pay(bob, key, timeout=20, headers=headers)

    restore([first], "monday" if CONTROL else "tuesday")
    wait("an alarm, or a seat", lambda: first.alarms("were given up") or first.status().get("is_ready"), 30)
    if not first.status().get("is_ready"):
        first.lose_disk()
        first.start()
    group.wait_until_whole()
    group.hand_to_first()
    say(f"the log was {log}, and is {client.log_id()}")
    say([[it["key"] for it in logged(seat.state)] for seat in group.seats])
    voided = client.ask("DELETE", f"/v1/messages/{keys[0]}?to={bob.address}", log)
    repeat = client.post([standby, bob], keys[1], timeout=20, headers=headers)
    faults = [voided.outcome != "acknowledged" and f"a DELETE of a key that was acknowledged and booked got {voided}"]
    faults += [other_books.has(keys[1]) and f"a repeat of another was booked again, at a second instance: {repeat}"]
    judge_faults(faults, "the seat has the group's history")


@pytest.mark.long
def test_backup_from_before_a_rollback_ends_no_other_seat() -> None:
    start_network()
    group = Group("alice").found()
    back_up(group.seats, "monday")
    group.wait_until_whole()
    restart_each(group)
    time.sleep(3)
    back_up(group.seats[:1], "tuesday")
    restore(group.seats, "monday")
    group.wait_until_whole()
    restore(group.seats[:1], "monday" if CONTROL else "tuesday")
    time.sleep(3)
    ended = [it.log.read_text().splitlines()[-1] for it in group.seats[1:] if not it.is_running()]
    judge_faults([ended and f"{len(ended)} sound seats have exited: {ended}"], "the others run on")
