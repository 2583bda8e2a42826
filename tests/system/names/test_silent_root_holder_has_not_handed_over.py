"""A former root holder may go on vouching for a BIC's owner, or moving it, until it says that it has stopped.

The network is that of `test_change_of_root_holders_has_no_former_owner_paid`. Control: nothing is cut.
"""

import shutil
import time

import pytest

from harness.commands import pki, tessa
from harness.firewall import drop, heal
from harness.machines import Member
from harness.setting import CONTROL
from harness.timing import comes_true
from harness.verdict import fault, judge
from names.test_change_of_root_holders_has_no_former_owner_paid import joined, move, parted, succeeds, trc_without


def cut_from_its_router(member: Member) -> None:
    ends = member.replicas[0].ip, member.routers[0].ip
    if not CONTROL:
        drop(*(f"ip saddr {a} ip daddr {b}" for a, b in (ends, ends[::-1])))


def test_after_a_ban_just_as_a_partition_begins() -> None:
    first, second, is_paid, cut = joined(0)
    if not CONTROL:
        cut()
    pki(f"ban {first.ia} --net second")
    move(second)
    judge(is_paid(), "the former owner is paid 10 s after the move", "it is not paid")


def test_after_a_ban_that_the_holder_who_stands_in_has_missed() -> None:
    first, second, is_paid = parted(1, cuts=False)
    cut_from_its_router(first)
    succeeds(f"pki ban {second.ia} --net first")
    move(first)
    judge(is_paid(), "the former owner is paid 10 s after the move", "it is not paid")


@pytest.mark.long
def test_after_a_loss_of_disks_while_a_removed_holder_is_awaited() -> None:
    first, second, is_paid = parted(1)
    move(first)
    pki(f"trc publish {trc_without(first, [first, second])} --net second", check=False)
    if not CONTROL:
        del second.interfaces[1]
    second.apply()
    replica = second.replicas[0]
    replica.stop()
    shutil.rmtree(replica.dir / "data")
    replica.start()
    judge(comes_true(15, is_paid), "the former owner is paid", "it is not paid")


def test_a_banned_first_holder_hands_over_once_it_is_back() -> None:
    first, _, is_paid = parted(1)
    pki(f"ban {first.ia} --net second")
    first.replicas[0].restart()
    heal()
    judge(not comes_true(60, is_paid), "names stay lapsed", "they count again")


def ban_and_move(banned: int) -> None:
    first, second, _, _ = joined(1 - banned)
    gone, left = (second, first) if banned else (first, second)
    pki(f"ban {gone.ia} --net {left.name}")
    moved = tessa(f"name give BANKDEFF {left.ia} --move --net {left.name}", check=False)
    judge(moved.returncode, moved.stdout)


def test_a_banned_first_holder_in_reach_hands_over_by_itself() -> None:
    ban_and_move(0)


def test_a_banned_second_holder_in_reach_holds_up_no_move() -> None:
    ban_and_move(1)


def test_a_banned_second_holder_that_is_dead_stops_no_payment() -> None:
    first, second, is_paid, _ = joined(0)
    second.replicas[0].kill()
    pki(f"ban {second.ia} --net first")
    change = f"name give BANKDEFF {first.ia} --move --net first"
    if "--take-over" not in (said := tessa(change, check=False).stdout):
        fault(f"a move is not refused with a way out: {said}")
    time.sleep(2)
    if not comes_true(20, is_paid):
        fault("names have lapsed")
    moved = tessa(f"{change} --take-over", check=False)
    judge(moved.returncode, moved.stdout)
