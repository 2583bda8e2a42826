"""A gateway of the last release pays a group at each of its seats, also once the leader is dead, and is paid by it.

Control: no kill.
"""

import pytest

from harness.applications import Application
from harness.gateways import Gateway, start_network
from harness.groups import Group
from harness.setting import CONTROL, LAST_RELEASE
from harness.verdict import judge


@pytest.mark.upgrade
def test_last_release_pays_a_group() -> None:
    start_network()
    books = Application()
    old, group = Gateway("alice", books, program=LAST_RELEASE), Group("bob", books).found()
    leader, followers = group.leader(), group.followers()
    replies = {f"at-{number}": old.post(seat, f"at-{number}", timeout=20) for number, seat in enumerate(group.seats)}
    if not CONTROL:
        leader.kill()
    replies["after"] = old.post(followers, "after", timeout=20)
    replies["back"] = followers[0].post(old, "back", timeout=20)
    outcomes, booked = {it.outcome for it in replies.values()}, [it.key for it in books.deliveries]
    judge(outcomes != {"acknowledged"} or booked != list(replies), f"they are {outcomes}, and {booked} were booked")
